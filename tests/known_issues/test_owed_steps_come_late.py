"""A step that a status has shown should be readable for 30 s, and reading it should not stall the run."""

import time

from support.known_issue import known_issue
from support.stored_steps import pool_of, status_of


def test_a_shown_step_is_answered_without_a_refusal_in_a_healthy_pool(tmp_path):
    """The disks have no room for recent steps or waypoints, so the pool must recompute 25 s of the run."""
    with pool_of(tmp_path, "abcd", "--disk", "20MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01, "--substeps", 4, "--steps", 1900)
        time.sleep(25)
        step = status_of(labs)["step"]
        time.sleep(25)
        answer = labs.request("a", f"/v1/steps/{step}")
        with known_issue("owed-steps-come-late", always=False):
            assert answer.status == 200, answer.body
