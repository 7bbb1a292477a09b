"""A hang early in a large run, in the simulated day, if loading a slice costs what was measured later in a run."""

import subprocess

from support.known_issue import known_issue
from support.program import BINARY


def test_the_gap_meets_its_bound():
    flags = ("--servers 40 --slow-from-start --healthy 22 --slowdown 0 --day 0 --pause 60 --pause-at 8 "
             "--longest-gap 5 --most-false-epochs 1 --long-logs")
    done = subprocess.run([BINARY.with_name("driftwell_day"), *flags.split()], capture_output=True, text=True)
    is_late = "no step was committed for" in done.stdout
    assert done.returncode == 0 or is_late, done.stdout[-1000:]
    with known_issue("gaps-pass-their-bound", always=False):
        assert not is_late
