"""A stopped run should not go on in room that other runs have been given."""

import itertools

from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import pool_of


def test_a_stopped_run_whose_room_is_taken_is_not_extended(tmp_path):
    numbers = itertools.count()

    def has_run(particles, steps):
        name = f"run-{next(numbers)}"
        if labs.operate("submit", "--ic", f"plummer:n={particles}", "--name", name, "--steps", steps,
                        "--accuracy", 1e-2, check=False).returncode != 0:
            return False
        return wait_until(lambda: labs.request_succeeds("a", f"/v1/runs/{name}/steps/1"), "its first step")

    with pool_of(tmp_path, "abc", "--disk", "200MB") as labs:
        assert has_run(450000, 500)
        labs.operate("stop", "--run", "run-0")
        for particles in 400000, 100000:
            while has_run(particles, 1):
                pass
        resumed = labs.operate("resume", "--run", "run-0", "--steps", 1000, check=False)
        with known_issue("resume-skips-the-check-of-room"):
            assert resumed.returncode != 0
