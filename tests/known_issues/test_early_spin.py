"""No usual pace is known in a side run's first steps, so a thread that spins looks like a long job."""

import subprocess

from support.known_issue import known_issue
from support.program import BINARY


def test_a_spin_in_a_side_runs_first_step_is_found_in_time():
    flags = "--staged spin-in-a-side-runs-first-step --servers 5 --seeds 1..4 --jobs 1"
    done = subprocess.run([BINARY.with_name("driftwell_sim"), *flags.split()], capture_output=True, text=True)
    failures = [line for line in done.stdout.splitlines() if "FAILED" in line]
    assert "4 seeds" in done.stdout and all("a spin holds up the first steps" in line for line in failures), failures
    with known_issue("gaps-pass-their-bound"):
        assert not failures
