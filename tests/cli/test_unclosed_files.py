"""An HDF5 input that its writer has not closed needs a flag."""

import subprocess
import sys

import h5py
import pytest

from support.snapshots import write_hdf5
from support.workloads import blob

PHYSICS = "--softening", 0.5, "--dt", 1e-4, "--G", 43007.1
DYING_WRITER = """
import h5py, os, sys
file = h5py.File(sys.argv[1], "r+")
file["PartType1/Velocities"][...] = 1
if sys.argv[2] == "flushed":
    file.flush()
os._exit(0)
"""


def copy(source, target, **layout):
    with h5py.File(source) as old, h5py.File(target, "w", **layout) as new:
        for name in old:
            old.copy(name, new)
    return target


@pytest.mark.parametrize("flushed", ["flushed", "not flushed"])
@pytest.mark.parametrize("layout", [{}, dict(userblock_size=1024), dict(libver=("v108", "v108"))])
def test_a_writer_that_died(layout, flushed, rng, evolve, refused, tmp_path):
    path = copy(write_hdf5(tmp_path / "plain.hdf5", blob(rng, 100)), tmp_path / "in.hdf5", **layout)
    evolve(path, 0, *PHYSICS)
    subprocess.run([sys.executable, "-c", DYING_WRITER, path, flushed], check=True)
    assert "--accept-unclosed" in refused(path, *PHYSICS)
    assert (evolve(path, 0, *PHYSICS, "--accept-unclosed").snapshot().velocity > 0.9).all()


def test_the_library_itself_refuses_the_newest_format(rng, refused, tmp_path):
    path = copy(write_hdf5(tmp_path / "plain.hdf5", blob(rng, 100)), tmp_path / "in.hdf5", libver="latest")
    subprocess.run([sys.executable, "-c", DYING_WRITER, path, "flushed"], check=True)
    assert "h5clear" in refused(path, *PHYSICS)


@pytest.mark.parametrize("locking", [True, False])
def test_a_writer_that_still_has_one_part_open(locking, rng, evolve, refused, tmp_path):
    first = write_hdf5(tmp_path / "in.hdf5", blob(rng, 100), files=3)
    with h5py.File(tmp_path / "in.2.hdf5", "r+", locking=locking) as file:
        file.flush()
        assert "has not closed" in refused(first, *PHYSICS)
        assert "has not closed" in refused(f"encounter:galaxies=1,1.file={first}", *PHYSICS)
    with h5py.File(tmp_path / "in.2.hdf5", "r"):
        evolve(first, 0, *PHYSICS)


def test_the_flags_that_old_libraries_left_in_a_sound_file(rng, evolve, tmp_path):
    path = write_hdf5(tmp_path / "in.hdf5", blob(rng, 100))
    contents = bytearray(path.read_bytes())
    contents[20] = 3
    path.write_bytes(contents)
    assert len(evolve(path, 0, *PHYSICS).snapshot()) == 100


def test_an_export_whose_digest_is_right_needs_no_flag(evolve):
    export = evolve("plummer:n=100", 0)
    with h5py.File(export.path, "r+"):
        assert evolve(export.path, 0).digests == export.digests
