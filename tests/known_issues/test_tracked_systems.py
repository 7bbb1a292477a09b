"""`groups`, `centres` and `bound` give each galaxy once, with its own mass and velocity."""

import h5py
import numpy as np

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


def test_a_dense_galaxy_gains_the_debris_of_a_heavier_one(start_pool, tmp_path):
    rng = np.random.default_rng(5)
    dense, diffuse = plummer(rng, 1500, 0.3, 0.15), plummer(rng, 2000, 0.4, 3)
    path = write_pair(tmp_path / "ic.hdf5", dense, diffuse, (10, 0, 0), (-0.4, 0.05, 0))
    step = last_step(start_pool, 4, "--ic", path, "--G", 1, "--softening", 0.05, "--dt", 0.06, "--substeps", 300,
                     "--kernel", "plummer")
    listed, bound = step.groups().masses.sum(), step.bound().mass
    with known_issue("debris-of-the-heaviest-is-in-no-group"):
        assert listed > 0.9 * bound
