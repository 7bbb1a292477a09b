"""A step that a status has shown should be readable for 30 s, and reading it should not stall the run."""

import time

import pytest

from support.known_issue import known_issue
from support.stored_steps import pool_of, status_of


@pytest.mark.parametrize("first_after_s, reads", [(25, 1), (10, 3)])
def test_a_shown_step_is_answered_without_a_refusal_in_a_healthy_pool(tmp_path, first_after_s, reads):
    """One read is late only in a busy pool. Its step then takes the room of a waypoint that later reads need."""
    with pool_of(tmp_path, "abcd", "--disk", "20MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01, "--substeps", 4, "--steps", 1900)
        time.sleep(first_after_s)
        answers = []
        for _ in range(reads):
            step = status_of(labs)["step"]
            time.sleep(25)
            answers.append(labs.request("a", f"/v1/steps/{step}"))
        with known_issue("owed-steps-come-late", always=False):
            assert [answer.body for answer in answers if answer.status != 200] == []
