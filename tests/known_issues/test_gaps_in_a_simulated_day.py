"""Faults in the simulated day, well after the start of its run, that cost more than is promised."""

import subprocess

import pytest

from support.known_issue import known_issue
from support.program import BINARY

FAULTS = {
    "the leader's lab fades": "--servers 40 --seed 6 --dead-links fading-lab --dead-links-at 30 --longest-delay 5",
    "a worker falls silent": "--servers 80 --seed 2 --long-logs --pause 60 --pause-at 30 --longest-delay 2",
}


@pytest.mark.parametrize("fault", FAULTS)
def test_the_gap_meets_its_bound(fault):
    flags = f"--slow-from-start --healthy 45 --slowdown 0 --day 0 {FAULTS[fault]}"
    done = subprocess.run([BINARY.with_name("driftwell_day"), *flags.split()], capture_output=True, text=True)
    is_late = "no step was committed for two steps and" in done.stdout
    assert done.returncode == 0 or is_late, done.stdout[-1000:]
    with known_issue("gaps-pass-their-bound", always=False):
        assert not is_late, done.stdout.splitlines()[-1]
