"""A snapshot that was taken away should stay away when its servers are removed."""

import time

from support.known_issue import known_issue
from support.snapshot_copies import SMALL, TWO_LOOKS_S, holders, stop, write_snapshot
from support.stored_steps import pool_of


def test_a_snapshot_that_was_taken_away_is_not_written_again_after_removals(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        copies = write_snapshot(labs, SMALL)
        for path in copies.values():
            path.unlink()
        for name in copies:
            labs.operate("remove", name)
            stop(labs, [name])
        time.sleep(TWO_LOOKS_S)
        with known_issue("removal-forgets-archived-snapshots"):
            assert not holders(labs)
