"""A true append that arrives late is no error. The time is virtual."""

import subprocess

from support.program import BINARY


def test_an_append_whose_configuration_is_known_already_ends_no_epoch():
    result = subprocess.run([BINARY.with_name("driftwell_sim"), "--seed", "73703"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[:1000]
