"""A lost step should come back within 150 s, even if only one step fits into a replay's turn. The time is virtual."""

import subprocess

from support.program import BINARY


def test_the_lost_step_comes_back_in_time():
    result = subprocess.run([BINARY.with_name("driftwell_sim"), "--seed", "68947"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[:1000]
