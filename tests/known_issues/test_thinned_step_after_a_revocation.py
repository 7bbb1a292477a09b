"""A step that was thinned out is not lost, while the disks still have no room for it. The time is virtual."""

import subprocess

from support.program import BINARY


def test_a_revocation_on_full_disks_reports_no_thinned_step_as_lost():
    result = subprocess.run([BINARY.with_name("driftwell_sim"), "--seed", "83685"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[:1000]
