"""A hang early in a large run, in many histories of the simulated day."""

import subprocess

from support.known_issue import known_issue
from support.program import BINARY

FLAGS = "--servers 40 --slow-from-start --healthy 22 --slowdown 0 --day 0 --pause 60 --pause-at 8 --longest-gap 5"


def is_late(seed):
    done = subprocess.run([BINARY.with_name("driftwell_day"), *FLAGS.split(), "--seed", str(seed)], capture_output=True,
                          text=True)
    assert done.returncode == 0 or "no step was committed for" in done.stdout, done.stdout[-1000:]
    return done.returncode != 0


def test_the_gap_meets_its_bound_in_every_history():
    first_late = next(filter(is_late, range(1, 17)), None)
    with known_issue("gaps-pass-their-bound"):
        assert first_late is None
