"""A run keeps at most 100,000 steps, whatever room the disks have."""

import re

from support.known_issue import known_issue
from support.stored_steps import pool_of


def test_only_the_disks_limit_the_number_of_kept_steps(tmp_path):
    """A step of this run takes a few kilobytes."""
    with pool_of(tmp_path, "abc", "--disk", "2GB") as labs:
        submitted = labs.operate("submit", "--ic", "plummer:n=100", "--steps", 0, "--keep-every", 1)
        with known_issue("thousand-kept-steps"):
            assert int(re.search(r"room for (\d+) kept steps", submitted.stderr)[1]) > 100_000
