"""Some inputs are taken for what they are not, and yt misreads some outputs."""

import numpy as np
import pytest

from support.known_issue import known_issue
from support.program import driftwell
from support.snapshots import Snapshot, count_in_yt_sphere, read_hdf5, write_hdf5

PHYSICS = "--softening", 0.1, "--dt", 1e-4, "--G", 43007.1


def step_zero(ic, out, *flags):
    return driftwell("evolve", "--ic", ic, *flags, "--steps", 0, "--threads", 1, "--out", out, check=False)


def sphere(folder, keys):
    assert step_zero(f"plummer:{keys}", folder / "sphere.hdf5").returncode == 0
    return read_hdf5(folder / "sphere.hdf5")


def test_a_halo_that_was_cut_out_and_centred_with_no_cosmology_in_its_header_is_refused(tmp_path):
    halo = sphere(tmp_path, "n=20000,mass=100,radius=60")
    halo.velocity -= 0.1 * halo.position  # Peculiar velocities.
    path = write_hdf5(tmp_path / "cutout.hdf5", halo, time=1.0)
    with known_issue("cosmological-files-without-a-header"):
        assert step_zero(path, "/dev/null", *PHYSICS).returncode == 2


def test_a_table_that_is_one_row_short_is_refused(tmp_path):
    particles = sphere(tmp_path, "n=2000")
    for table in particles.position, particles.velocity, particles.mass:
        table[-1] = 0
    path = write_hdf5(tmp_path / "short.hdf5", particles)
    with known_issue("half-written-table"):
        assert step_zero(path, "/dev/null", *PHYSICS).returncode == 2


def test_yt_does_not_wrap_one_galaxy_onto_the_other(tmp_path):
    pytest.importorskip("yt")
    one = sphere(tmp_path, "n=2000,mass=1,radius=0.5")
    pair = Snapshot.of(np.r_[one.position - [50, 0, 0], one.position + [50, 0, 0]], 0, 1e-3)
    assert step_zero(write_hdf5(tmp_path / "pair.hdf5", pair), tmp_path / "out.hdf5", *PHYSICS).returncode == 0
    found = count_in_yt_sphere(tmp_path / "out.hdf5", [-50, 0, 0], 50)
    with known_issue("yt-guesses-a-periodic-box"):
        assert found == (np.linalg.norm(pair.position + [50, 0, 0], axis=1) < 50).sum()
