"""Faulty hardware can give one step two digests. The one that was shown must win every later election."""

import subprocess

from support.program import BINARY


def test_a_step_that_was_shown_outranks_a_later_one_that_never_was():
    program = BINARY.with_name("cluster_test")
    done = subprocess.run([program, "--gtest_also_run_disabled_tests", "--gtest_filter=History.DISABLED_*"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout
