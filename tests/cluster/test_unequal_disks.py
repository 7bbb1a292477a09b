"""Kept steps never fill a small disk that the run needs, or would need after the loss of a large one."""

import pytest

from support.consortium import Consortium
from support.program import wait_until
from support.stored_steps import alerts_with, full_servers, pool_of, scheduled_steps, status_of, wait_for_step

RUN = ("--ic", "plummer:n=30000", "--accuracy", 0.01, "--keep-every", 3)


def run_until_the_room_is_used(labs, small, large, *flags):
    for name in small + large:
        size = "20MB" if name in small else "2GB"
        labs.start(name, labs.invite(name), "--disk", size, *(["--found"] if name == "a" else []))
    labs.wait_for_members(*small, *large)
    labs.operate("submit", *RUN, *flags)
    wait_until(lambda: full_servers(labs) == set(small) or alerts_with(labs, "one step in 12 is sure to stay"),
               "the kept steps to outgrow the small disks", 60)


@pytest.mark.parametrize("small, large", [("abc", "de"), ("a", "bc")])
def test_the_run_goes_on_after_the_crash_of_one_large_server(tmp_path, small, large):
    with Consortium(tmp_path, list("abc")) as labs:
        run_until_the_room_is_used(labs, small, large)
        labs.servers.pop(large[-1]).kill()
        for _ in range(3):
            step = status_of(labs)["step"]
            wait_until(lambda: status_of(labs)["step"] > step + 40, "the run to go on", 15)


def test_kept_steps_have_their_third_copy_on_a_small_disk(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        run_until_the_room_is_used(labs, "a", "bc", "--copies", 3)
        labs.advance(40)
        labs.operate("pause")
        wait_until(lambda: not full_servers(labs) and status_of(labs)["short_of_copies"]["steps"] == 0, "copies", 30)


def test_a_small_disk_that_is_full_already_is_emptied(tmp_path):
    def stored():
        return sum(path.stat().st_size for path in tmp_path.glob("a/store/slices.*") if path.exists())

    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", *RUN, "--steps", 90, "--balance", "fixed")
        wait_for_step(labs, 90)
        wait_until(lambda: status_of(labs)["oldest"] == 90, "the recent steps to go")
        kept = scheduled_steps(labs)
        sizes = []
        wait_until(lambda: sizes.append(stored()) or (len(sizes) > 40 and sizes[-1] == sizes[-40]), "its compaction")
        labs.servers["a"].kill()
        labs.servers["a"].start("--disk", f"{int(stored() / 0.75 / 0.93 / 1000)}kB")  # A quarter is its reserve.
        wait_until(lambda: full_servers(labs) == {"a"}, "the small disk to be full")
        wait_until(lambda: not full_servers(labs), "the small disk to be emptied")
        assert scheduled_steps(labs) == kept
        labs.servers.pop("c").kill()
        labs.operate("resume", "--steps", 130)
        wait_for_step(labs, 130)
        assert scheduled_steps(labs)[:len(kept)] == kept
