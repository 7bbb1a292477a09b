"""`centres` gives each galaxy once, and every query gives it its own velocity."""

import h5py
import numpy as np
import pytest

import driftwell as client
from support.spheres import plummer


def last_step(start_pool, steps, *flags):
    pool = start_pool(*flags, "--steps", steps, "--servers", 2, "--stay")
    return client.connect(pool.servers[0].url, pool.token, progress=False).wait(steps)


def write_pair(path, first, second, offset, motion, numbered=True):
    """The IDs may number the two galaxies."""
    positions, velocities, masses = map(np.concatenate, zip(first, (second[0] + offset, second[1] + motion, second[2])))
    galaxies = np.repeat([1, 2] if numbered else [0, 0], [len(first[2]), len(second[2])])
    with h5py.File(path, "w") as file:
        header = file.create_group("Header").attrs
        header["NumPart_ThisFile"] = header["NumPart_Total"] = np.array([0, len(masses), 0, 0, 0, 0], np.uint32)
        header["MassTable"], header["Time"], header["NumFilesPerSnapshot"] = np.zeros(6), 0.0, 1
        group = file.create_group("PartType1")
        group["Coordinates"], group["Velocities"], group["Masses"] = positions, velocities, masses
        group["ParticleIDs"] = (np.arange(1, len(masses) + 1) + (galaxies << 40)).astype(np.uint64)
    return path


def test_centres_lists_each_galaxy_once(start_pool, tmp_path):
    rng = np.random.default_rng(5)
    plummer(rng, 1500, 1, 1), plummer(rng, 2000, 1, 1)  # The bug is rare, and shows with the draws after these.
    host, satellite = plummer(rng, 2500, 1, 1), plummer(rng, 600, 0.3, 0.05)
    path = write_pair(tmp_path / "ic.hdf5", host, satellite, (5, 0, 0), (-1.6, 0, 0))
    pool = start_pool("--ic", path, "--G", 1, "--softening", 0.03, "--dt", 0.008, "--substeps", 40, "--steps", 24,
                      "--keep-every", 1, "--kernel", "plummer", "--servers", 2, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    twice = []
    for number in range(25):
        found = run.wait(number).centres(count=3)
        twice += [number for i in range(len(found.radii)) for j in range(i)
                  if np.linalg.norm(found.centres[i] - found.centres[j]) < min(found.radii[i], found.radii[j])]
    assert not twice


def test_a_dwarf_in_a_disc_has_its_own_velocity(start_pool):
    model = "encounter:n=1.2e5,2.mass_factor=0.001,2.n=2000,2.x=8,2.y=0,2.z=0,2.vx=0,2.vy=220,2.vz=0"
    step = last_step(start_pool, 5, "--ic", model)
    dwarf, both = step.centres(galaxy=2, count=1), step.centres(count=2)
    nearest = np.linalg.norm(both.centres - dwarf.centres[0], axis=1).argmin()
    assert both.centres[nearest] == pytest.approx(dwarf.centres[0], abs=0.5)
    assert np.linalg.norm(both.velocities[nearest] - dwarf.velocities[0]) < 20


@pytest.mark.parametrize("seed, count, mass, scale, distance, named", [
    (1, 3000, 1, 1, 2.5, False), (2, 500, 0.02, 0.1, 0.8, False), (3, 500, 0.02, 0.1, 0.8, True)])
def test_overlapping_galaxies_have_the_velocities_of_their_groups(start_pool, tmp_path, seed, count, mass, scale,
                                                                  distance, named):
    rng = np.random.default_rng(seed)
    path = write_pair(tmp_path / "ic.hdf5", plummer(rng, 20_000, 1, 1), plummer(rng, count, mass, scale),
                      (distance, 0, 0), (0, 2, 0), numbered=not named)
    step = last_step(start_pool, 0, "--ic", path, "--G", 1, "--softening", 0.02, "--dt", 1e-3)
    sources = dict(sources=[(20_001, 20_000 + count)]) if named else {}
    found, groups = step.centres(**sources), step.groups(**sources)
    np.testing.assert_allclose(found.velocities[np.argsort(found.centres[:, 0])],
                               groups.velocities[np.argsort(groups.centres[:, 0])], atol=0.01)


def test_a_disc_does_not_make_the_peak_of_a_slight_dwarf(start_pool):
    model = "encounter:n=4e4,seed=5,2.mass_factor=0.003,2.n=1000,2.x=4,2.y=0,2.z=0,2.vx=0,2.vy=220,2.vz=0"
    step = last_step(start_pool, 0, "--ic", model)
    np.testing.assert_allclose(step.centres().velocities, step.groups().velocities, atol=2)


@pytest.mark.parametrize("seed, mass, scale, distance", [(5, 0.02, 0.1, 0.8), (6, 0.01, 0.1, 1.5)])
def test_a_satellite_without_a_number_has_its_own_velocity(start_pool, tmp_path, seed, mass, scale, distance):
    rng = np.random.default_rng(seed)
    path = write_pair(tmp_path / "ic.hdf5", plummer(rng, 20_000, 1, 0.6), plummer(rng, 800, mass, scale),
                      (distance, 0, 0), (0, 1.5, 0), numbered=False)
    found = last_step(start_pool, 0, "--ic", path, "--G", 1, "--softening", 0.02, "--dt", 1e-3).centres()
    np.testing.assert_allclose(found.velocities[np.argsort(found.centres[:, 0])], [(0, 0, 0), (0, 1.5, 0)], atol=0.03)


def test_a_remnant_has_the_velocity_of_both_its_galaxies(start_pool, tmp_path):
    rng = np.random.default_rng(4)
    first, second = plummer(rng, 4000, 1, 1), plummer(rng, 4000, 1, 1)
    path = write_pair(tmp_path / "ic.hdf5", first, second, (0, 0, 0), (0.06, 0, 0))
    step = last_step(start_pool, 0, "--ic", path, "--G", 1, "--softening", 0.02, "--dt", 1e-3)
    np.testing.assert_allclose(step.centres().velocities, [step.sums().mean_velocity], atol=0.003)


def test_the_queries_agree_on_a_resting_galaxys_velocity(start_pool):
    step = last_step(start_pool, 150, "--ic", "galaxy:n=1e5")
    others, listed = np.array([step.centres(count=1).velocities[0], step.bound().velocity]), step.groups().velocities[0]
    assert np.linalg.norm(others - listed, axis=1).max() < 3
    assert np.linalg.norm([*others, listed], axis=1).max() < 1
