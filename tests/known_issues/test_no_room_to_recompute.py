"""A run that leaves the disks no room for its recent steps, nor for a replay of one."""

import time

from support.stored_steps import pool_of, status_of


def test_a_step_that_a_status_shows_can_be_read_beside_a_run_that_fills_the_disks(tmp_path):
    with pool_of(tmp_path, "abc", "--disk", "44MB") as labs:
        labs.operate("submit", "--ic", "merger:n=170000", "--accuracy", 0.01, "--steps", 1900)
        labs.advance(20)
        step = status_of(labs)["step"]
        time.sleep(5)
        assert labs.request("a", f"/v1/steps/{step}").status == 200
