"""A run that release 0.5 accepted, and that meets the condition of P338, should still be accepted."""

from support.known_issue import known_issue
from support.stored_steps import pool_of


def test_three_disks_of_44_mb_take_170_000_particles(tmp_path):
    with pool_of(tmp_path, "abc", "--disk", "44MB") as labs:
        done = labs.operate("submit", "--ic", "merger:n=170000", "--accuracy", 0.01, "--steps", 1900, check=False)
        assert done.returncode == 0 or "MB of disk space" in done.stderr, done.stderr
        with known_issue("submit-refuses-runs-that-fitted"):
            assert done.returncode == 0, done.stderr
