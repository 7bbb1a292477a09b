"""A step that a status has just shown, on disks that have no room for the recent steps."""

from support.program import wait_until
from support.stored_steps import pool_of, status_of


def test_a_run_can_be_branched_from_a_step_that_a_status_has_just_shown(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01, "--steps", 1900)
        labs.advance(30)
        step = status_of(labs)["step"]
        wait_until(lambda: status_of(labs)["oldest"] > step, "the step to leave the disks")
        labs.operate("submit", "--branch", step, "--name", "branch", "--steps", step + 1)
