"""A snapshot that was taken away stays away when its servers are removed."""

import time

import pytest

from support.snapshot_copies import SMALL, TWO_LOOKS_S, holders, stop, write_snapshot
from support.stored_steps import pool_of


@pytest.mark.parametrize("commands", [["remove"], ["leave", "remove"]], ids="-".join)
def test_a_snapshot_that_was_taken_away_is_not_written_again_after_removals(tmp_path, commands):
    with pool_of(tmp_path, "abcde") as labs:
        copies = write_snapshot(labs, SMALL)
        for path in copies.values():
            path.unlink()
        for command in commands:
            for name in copies:
                labs.operate(command, name)
                stop(labs, labs.servers.keys() & {name})
        time.sleep(TWO_LOOKS_S)
        assert not holders(labs)
        assert not [alert for alert in labs.status()["alerts"] if "snapshot" in alert]
