"""A leader that has handed over for its removal need not wait for recent steps again. The time is virtual."""

import subprocess

from support.program import BINARY


def test_the_removal_of_a_leader_does_not_begin_again_after_its_handover():
    result = subprocess.run([BINARY.with_name("driftwell_sim"), "--seed", "89650"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[:1000]
