"""Runs the situations of the simulator that show an open bug. No load changes an outcome in virtual time."""

import subprocess

from support.program import BINARY

# Any change to the product gives each seed another history, so no single one can be relied on to show a bug.
SEEDS = range(1, 9)


def finds(breach, situation, *flags):
    """Whether `expect` (tests/sim/timeline.h) reports that breach in some seed. The search ends at the first that does.
    Every other check of the simulator must hold until then."""
    for seed in SEEDS:
        command = [BINARY.with_name("driftwell_sim"), "--staged", situation, "--seeds", f"{seed}..{seed}", *flags]
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        if f"(known issue) {breach}\n" in done.stdout:
            return True
    return False
