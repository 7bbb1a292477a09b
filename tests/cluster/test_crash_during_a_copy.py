"""A server that dies while its file of a snapshot is being copied costs no other file its second copy."""

import os
from unittest import mock

from support.file_faults import with_file_faults
from support.program import wait_until
from support.snapshot_copies import holders, stop
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

PARTICLES = 90000  # Each file then has several pieces, so a copy that hangs at the first has more to fetch.


def test_the_heir_of_a_dead_server_takes_the_next_copies(tmp_path):
    def is_one_being_copied():
        return any(any(tmp_path.glob(f"*/snapshots/*/.{name}.*.partial")) for name in holders(labs))

    hung = with_file_faults(tmp_path, HUNG_STREAMS="/snapshots/run-", HUNG_UNTIL=tmp_path / "released")
    with mock.patch.dict(os.environ, hung), pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", f"plummer:n={PARTICLES}", "--steps", 1, "--snapshot-every", 1, "--copies", 3)
        wait_for_step(labs, 1)
        wait_until(is_one_being_copied, "the copies to begin")
        stop(labs, [min(set("abc") - {status_of(labs)["leader"]})])
        (tmp_path / "released").touch()
        wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshots")
        newest = [copies for name, copies in holders(labs).items() if name.startswith("snapshot_000001")]
        assert {len(copies) for copies in newest} == {2}
