"""A damaged file of a scheduled snapshot must not be served, whichever version wrote it."""

import os

from support.program import wait_until
from support.runs import Runs


def test_a_cut_file_of_an_older_version_is_not_listed_as_whole(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=2000", "--name", "a", "--steps", 1, "--snapshot-every", 2, "--stay"))
    wait_until(lambda: (listing := runs.get("a", "snapshots"))["files"] and not listing["pending"], "the snapshot")
    (folder,) = runs.pool.dir.glob("snapshots/run-*")
    for receipt in folder.glob(".snapshot_*.receipt"):  # The first version wrote none.
        receipt.unlink()
    cut = folder / "snapshot_000000.0.hdf5"
    half = cut.stat().st_size // 2
    os.truncate(cut, half)
    assert (cut.name, half) not in [(file["name"], file["bytes"]) for file in runs.get("a", "snapshots")["files"]]
