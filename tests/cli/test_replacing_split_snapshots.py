"""A split snapshot that is replaced is whole after any failure, and no older file passes for the new one."""

import pytest

from support.file_faults import with_file_faults
from support.program import driftwell, evolve_digests

IC = "plummer:n=400,seed=3"


def evolve(ic, out, each=100, **options):
    return driftwell("evolve", "--ic", ic, "--steps", 1, "--out", out, "--particles-per-file", each, **options)


@pytest.mark.parametrize("fault", ["FAILING_RENAME", "KILLING_RENAME"])
@pytest.mark.parametrize("rename", [1, 2, 4, 5, 8])
def test_a_failed_rename_leaves_a_whole_snapshot(fault, rename, tmp_path):
    out, first = tmp_path / "state.hdf5", tmp_path / "state.0.hdf5"
    evolve(IC, out)
    old, new = evolve_digests(first, 1)
    assert evolve(first, out, env=with_file_faults(tmp_path, **{fault: rename}), check=False).returncode != 0
    assert evolve_digests(first, 0) == [old]
    evolve(first, out)
    assert evolve_digests(first, 0) == [new]
    assert not list(tmp_path.glob(".*.replaced"))


def test_the_further_parts_of_a_replaced_snapshot_go_with_it(tmp_path):
    evolve(IC, tmp_path / "state.hdf5", 100)
    evolve(IC, tmp_path / "state.hdf5", 200)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["state.0.hdf5", "state.1.hdf5"]


def test_a_split_export_names_its_first_part_and_leaves_no_older_export_under_the_given_name(tmp_path):
    out = tmp_path / "step.hdf5"
    driftwell("run", "--dir", tmp_path / "run", "--threads", 1, "--ic", IC, "--steps", 1)
    export = "export", "--from", tmp_path / "run", "--out", out
    driftwell(*export, "--step", 0)
    assert "step.0.hdf5" in driftwell(*export, "--particles-per-file", 100).stderr
    assert not out.exists()
    out.write_text("somebody's notes")
    assert driftwell(*export, "--particles-per-file", 100, check=False).returncode == 2
    assert out.read_text() == "somebody's notes"


def test_the_other_parts_have_lasting_names_before_the_first_gets_its_own(tmp_path):
    log, folder = tmp_path / "syncs", tmp_path / "out"
    folder.mkdir()
    evolve(IC, folder / "state.hdf5", env=with_file_faults(tmp_path, SYNC_LOG=log, KILLING_RENAME=4), check=False)
    assert sorted(path.name for path in folder.glob("state*")) == ["state.1.hdf5", "state.2.hdf5", "state.3.hdf5"]
    assert log.read_text().splitlines()[-1] == str(folder)


def test_a_folder_that_cannot_be_synced_takes_a_snapshot(tmp_path):
    evolve(IC, tmp_path / "state.hdf5", env=with_file_faults(tmp_path, UNSYNCABLE_FOLDERS=1))
    assert evolve_digests(tmp_path / "state.0.hdf5", 0) == evolve_digests(IC, 1)[1:]
