"""A worker's fault should cost the run at most two steps and 2 s, and a lab's two steps and 5 s. The time is virtual."""

import subprocess

import pytest

from support.program import BINARY

CASES = {
    "the links inside a lab are dead": "--staged dead-links-inside-a-lab --servers 24 --particles 90 --seeds 1..5",
}


@pytest.mark.parametrize("case", CASES)
def test_the_gap_stays_within_its_bound(case):
    command = [BINARY.with_name("driftwell_sim"), *CASES[case].split(), "--jobs", "1", "--most-failures", "1"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[:1000]
