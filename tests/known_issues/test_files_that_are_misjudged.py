"""Some inputs are taken for what they are not, and yt misreads some outputs."""

import struct

import h5py
import numpy as np
import pytest

from support.known_issue import known_issue
from support.program import driftwell
from support.snapshots import Snapshot, count_in_yt_sphere, read_hdf5, write_gadget, write_hdf5

PHYSICS = "--softening", 0.1, "--dt", 1e-4, "--G", 43007.1


def step_zero(ic, out, *flags):
    return driftwell("evolve", "--ic", ic, *flags, "--steps", 0, "--threads", 1, "--out", out, check=False)


def sphere(folder, keys):
    assert step_zero(f"plummer:{keys}", folder / "sphere.hdf5").returncode == 0
    return read_hdf5(folder / "sphere.hdf5")


def test_a_halo_that_was_cut_out_with_no_cosmology_in_its_header_is_refused(tmp_path):
    halo = sphere(tmp_path, "n=20000,mass=100,radius=60")
    halo.velocity -= 0.1 * halo.position  # Peculiar velocities.
    halo.position += 25_000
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


def test_an_isolated_galaxy_with_a_redshift_needs_no_flag(tmp_path):
    path = write_gadget(tmp_path / "galaxy", sphere(tmp_path, "n=3000,mass=50,radius=15"), time=0.25)
    contents = bytearray(path.read_bytes())
    struct.pack_into("<d", contents, 4 + 80, 3.0)  # The redshift, as DICE writes it beside a BoxSize of 0.
    path.write_bytes(contents)
    with known_issue("isolated-galaxy-called-cosmological"):
        assert step_zero(path, "/dev/null", *PHYSICS).returncode == 0


def test_yt_does_not_wrap_one_galaxy_onto_the_other(tmp_path):
    pytest.importorskip("yt")
    one = sphere(tmp_path, "n=2000,mass=1,radius=0.5")
    pair = Snapshot.of(np.r_[one.position - [50, 0, 0], one.position + [50, 0, 0]], 0, 1e-3)
    assert step_zero(write_hdf5(tmp_path / "pair.hdf5", pair), tmp_path / "out.hdf5", *PHYSICS).returncode == 0
    found = count_in_yt_sphere(tmp_path / "out.hdf5", [-50, 0, 0], 50)
    with known_issue("yt-guesses-a-periodic-box"):
        assert found == (np.linalg.norm(pair.position + [50, 0, 0], axis=1) < 50).sum()


def test_yt_opens_a_snapshot_with_gas_under_any_name(tmp_path):
    yt = pytest.importorskip("yt")
    particles = sphere(tmp_path, "n=2000")
    particles.type[:300] = 0
    out = tmp_path / "out.h5"
    path = write_hdf5(tmp_path / "in.hdf5", particles)
    assert step_zero(path, out, *PHYSICS, "--gas-as-collisionless").returncode == 0
    with h5py.File(out) as file:
        assert len(file["PartType0/Masses"]) == 300
    try:
        count = len(yt.load(out).all_data()["all", "particle_mass"])
    except KeyError:
        count = 0
    with known_issue("yt-fails-on-gas-in-h5"):
        assert count == 2000


def test_a_host_that_needs_an_external_halo_is_not_placed_by_its_satellite(tmp_path):
    host, satellite = sphere(tmp_path, "n=8000,mass=1,radius=3"), sphere(tmp_path, "n=1000,mass=0.04,radius=0.05")
    host.velocity *= 3
    satellite.position += [15, 0, 0]
    path = write_hdf5(tmp_path / "pair.hdf5", host + satellite)
    done = step_zero(f"encounter:galaxies=1,1.file={path}", tmp_path / "out.hdf5", "--softening", 0.01, "--dt", 1e-7)
    assert done.returncode == 0, done.stderr
    centre = np.median(read_hdf5(tmp_path / "out.hdf5").position[:len(host)], axis=0)
    with known_issue("unbound-host-loses-to-its-satellite"):
        assert np.linalg.norm(centre) < 1
