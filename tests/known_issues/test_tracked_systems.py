"""`groups`, `centres` and `bound` give each galaxy once, with its own mass and velocity."""

import h5py
import numpy as np
import pytest

import driftwell as client
from support.known_issue import known_issue
from support.spheres import plummer


def last_step(start_pool, steps, *flags):
    pool = start_pool(*flags, "--steps", steps, "--servers", 2, "--stay")
    return client.connect(pool.servers[0].url, pool.token, progress=False).wait(steps)


def write_pair(path, first, second, offset, motion):
    """The IDs number the two galaxies."""
    positions, velocities, masses = map(np.concatenate, zip(first, (second[0] + offset, second[1] + motion, second[2])))
    galaxies = np.repeat([1, 2], [len(first[2]), len(second[2])])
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
    with known_issue("centres-lists-a-galaxy-twice"):
        assert not twice


def test_a_dwarf_in_a_disc_has_its_own_velocity(start_pool):
    model = "encounter:n=1.2e5,2.mass_factor=0.001,2.n=2000,2.x=8,2.y=0,2.z=0,2.vx=0,2.vy=220,2.vz=0"
    step = last_step(start_pool, 5, "--ic", model)
    dwarf, both = step.centres(galaxy=2, count=1), step.centres(count=2)
    nearest = np.linalg.norm(both.centres - dwarf.centres[0], axis=1).argmin()
    assert both.centres[nearest] == pytest.approx(dwarf.centres[0], abs=0.5)
    with known_issue("centres-mixes-velocities"):
        assert np.linalg.norm(both.velocities[nearest] - dwarf.velocities[0]) < 20


def test_the_queries_agree_on_a_resting_galaxys_velocity(start_pool):
    step = last_step(start_pool, 150, "--ic", "galaxy:n=1e5")
    others, listed = np.array([step.centres(count=1).velocities[0], step.bound().velocity]), step.groups().velocities[0]
    with known_issue("resting-galaxys-velocity-jumps"):
        assert np.linalg.norm(others - listed, axis=1).max() < 3
