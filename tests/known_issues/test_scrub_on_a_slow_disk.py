"""A server should check all its files within twenty minutes, which a disk that reads them more slowly cannot do."""

import subprocess

import pytest

from support.known_issue import known_issue
from support.program import BINARY


def test_550_gb_are_checked_in_time_at_100_mb_a_second():
    """In virtual time."""
    unit_tests = BINARY.with_name("repair_test")
    if not unit_tests.exists():
        pytest.skip("it needs the unit tests beside the program")
    done = subprocess.run([unit_tests, "--gtest_also_run_disabled_tests", "--gtest_filter=ScrubPace.DISABLED_*"],
                          capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in done.stdout
    with known_issue("scrub-is-late-on-slow-disks"):
        assert done.returncode == 0
