"""The live run should get a third of the pool's time while lost steps are restored."""

import time

from support.program import wait_until
from support.stored_steps import pool_of, return_on_empty_disks, status_of


def pace(labs, seconds):
    first = status_of(labs)["step"]
    time.sleep(seconds)
    return (status_of(labs)["step"] - first) / seconds


def test_the_run_keeps_nearly_a_third_of_its_pace(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", "plummer:n=8000", "--accuracy", 0.01, "--keep-every", 40,
                     "--balance", "scrambled")
        labs.advance()
        usual = pace(labs, 15)
        return_on_empty_disks([labs.servers[name] for name in "de"])
        wait_until(lambda: status_of(labs)["replays"], "the restoration to begin", 30)
        slowed = pace(labs, 8)
        assert not status_of(labs)["replays"] or slowed > usual / 4
