"""Removals must leave every recent step its copies. The time is virtual."""

import subprocess

from support.program import BINARY


def test_a_recent_step_outlasts_several_removals():
    result = subprocess.run([BINARY.with_name("driftwell_sim"), "--seed", "97432"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[:1000]
