"""Faults in the simulated day that cost more than is promised."""

import re
import subprocess

import pytest

from support.known_issue import known_issue
from support.program import BINARY

POOL = "--servers 24 --slow-from-start --slowdown 0 --day 0 --long-logs --worst-case"
FAULTS = {
    "the leader's lab fades": "--healthy 30 --dead-links fading-lab --dead-links-at 15 --longest-delay 5",
    "a worker falls silent": "--healthy 36 --pause 60 --pause-at 24 --longest-delay 2",
}
# One seed in eight or more misses the bound. Any change to the product gives each seed another history, so no single
# one can be relied on.
SEEDS = range(1, 61)
# A lab may be half of the pool, and a run's first steps may be too slow to give it a pace by then.
NOT_STAGED = "no majority: 12 of 24", "the fault came before the run had a pace"


def misses(flags):
    for seed in SEEDS:
        command = [BINARY.with_name("driftwell_day"), "--seed", str(seed), *POOL.split(), *flags.split()]
        done = subprocess.run(command, capture_output=True, text=True)
        if any(words in done.stdout for words in NOT_STAGED):
            continue
        late = re.search(r"no step was committed for (two steps and )?([0-9.]+) s", done.stdout)
        assert done.returncode == 0 or late, done.stdout[-1000:]
        if late:
            bound = re.search(r"--longest-(delay|gap) ([0-9]+)", flags)
            assert float(late[2]) <= 2 * float(bound[2]), f"seed {seed} has a longer gap than this bug explains"
            yield f"seed {seed}: {done.stdout.splitlines()[-1]}"


@pytest.mark.parametrize("fault", FAULTS)
def test_the_gap_meets_its_bound(fault):
    miss = next(misses(FAULTS[fault]), None)
    with known_issue("gaps-pass-their-bound"):
        assert not miss, miss


def test_no_gap_of_a_runs_first_seconds_passes_the_bound():
    flags = "--servers 40 --slow-from-start --healthy 22 --slowdown 0 --day 0 --pause 60 --pause-at 12 --longest-gap 5"

    def is_late(seed):
        command = [BINARY.with_name("driftwell_day"), *flags.split(), "--seed", str(seed)]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == 0 or "no step was committed for" in done.stdout, done.stdout[-1000:]
        return done.returncode != 0

    first_late = next(filter(is_late, [14, *SEEDS]), None)
    with known_issue("gaps-pass-their-bound"):
        assert first_late is None
