"""Servers whose run takes most of their --memory have too little left for a replay."""

from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import pool_of, status_of

MEMORY = 160_000_000
ROOM = (MEMORY - 64_000_000) * 3 // 4 // 260  # Particles for each server.


def test_a_replay_does_not_stop_a_run_that_takes_over_half_of_the_memory(tmp_path):
    def epochs():
        return sum(labs.log(name).read_text().count(" opens with ") for name in "abc")

    with pool_of(tmp_path, "abc", "--memory", MEMORY) as labs:
        labs.operate("submit", "--ic", f"plummer:n={2 * ROOM}", "--accuracy", 0.01, "--balance", "fixed")
        wait_until(lambda: (status_of(labs)["oldest"] or 0) > 2, "step 2 to leave the disks")
        before = epochs()
        labs.operate("query", "replay", "--step", 2)
        with known_issue("replay-stops-a-large-run", always=False):
            assert epochs() == before, "the run was suspended"
