"""yt finds the right particles in the files that Driftwell writes."""

import h5py
import numpy as np
import pytest

from support.snapshots import count_in_yt_sphere, write_hdf5
from support.workloads import blob

PHYSICS = "--softening", 0.5, "--dt", 1e-4, "--G", 43007.1


@pytest.mark.parametrize("name", ["disc.v2.hdf5", "disc.h5", "disc", "disc.HDF5"])
def test_a_split_name_that_yt_would_take_for_another_is_refused(name, driftwell, tmp_path):
    command = "evolve", "--ic", "plummer:n=200", "--steps", 0, "--out", tmp_path / name
    done = driftwell(*command, "--particles-per-file", 100, check=False)
    assert done.returncode == 2 and "yt" in done.stderr.split() and not list(tmp_path.iterdir())
    driftwell(*command)


@pytest.mark.parametrize("centre, box, escaper", [
    (5e4, 1e5, None), (5e4, 0, None), (5e4, 1e5, [-10, 5e4, 5e4]), (5e4, 1e5, [1.5e5, 5e4, 5e4]), (0, 100, None),
], ids=["in its box", "no box stated", "one left below", "one left above", "a leftover box"])
@pytest.mark.parametrize("split", [[], ["--particles-per-file", 700]], ids=["whole", "split"])
def test_yt_finds_a_galaxy_wherever_its_box_put_it(centre, box, escaper, split, rng, evolve, tmp_path):
    snapshot = blob(rng, 2000, centre=centre)
    if escaper:
        snapshot.position[0] = escaper
    with h5py.File(write_hdf5(tmp_path / "in.hdf5", snapshot), "r+") as file:
        file["Header"].attrs["BoxSize"] = float(box)
    evolve(tmp_path / "in.hdf5", 0, *PHYSICS, *split)
    inside = (np.linalg.norm(snapshot.position - centre, axis=1) < 20).sum()
    assert count_in_yt_sphere(min(tmp_path.glob("out*.hdf5")), [centre] * 3, 20) == inside


def test_swifts_initial_conditions_need_only_the_totals(rng, evolve, refused, tmp_path):
    def without_counts(path):
        with h5py.File(path, "r+") as file:
            for name in "NumPart_ThisFile", "MassTable", "Time":
                del file["Header"].attrs[name]
        return path

    snapshot = blob(rng, 100) + blob(rng, 20, type=4)
    whole = evolve(write_hdf5(tmp_path / "in.hdf5", snapshot), 0, *PHYSICS)
    assert evolve(without_counts(tmp_path / "in.hdf5"), 0, *PHYSICS).digests == whole.digests
    assert "NumPart_ThisFile" in refused(without_counts(write_hdf5(tmp_path / "in.hdf5", snapshot, files=2)), *PHYSICS)
