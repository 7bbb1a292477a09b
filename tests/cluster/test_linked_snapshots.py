"""Resuming a `cp -al` copy must leave the original as it is, also if a snapshot is written again."""

import subprocess

from support.program import driftwell
from support.restores import IC


def test_a_snapshot_that_is_written_again_leaves_a_linked_folder_alone(tmp_path):
    original, copy = tmp_path / "run", tmp_path / "copy"
    driftwell("run", "--dir", original, "--ic", IC, "--steps", 4, "--snapshot-every", 2, "--threads", 1, "--servers", 3)
    before = {file: file.read_bytes() for file in original.glob("snapshots/*/*")}
    subprocess.run(["cp", "-al", original, copy], check=True)
    next(copy.glob("snapshots/*/snapshot_000004.0.hdf5")).unlink()
    driftwell("run", "--dir", copy, "--steps", 8, "--threads", 1, "--servers", 2)
    assert [file.name for file in before if file.read_bytes() != before[file]] == []
