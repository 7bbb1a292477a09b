"""A dense galaxy that tears up a heavier one takes its place as the host."""

import numpy as np
import pytest

import driftwell as client
from support.snapshots import Snapshot, write_hdf5
from support.spheres import plummer


def last_step(start_pool, folder, dense, diffuse, speed, steps):
    """The IDs number the two galaxies."""
    placed = diffuse[0] + (10, 0, 0), diffuse[1] + (-speed, 0.05, 0), diffuse[2]
    world = Snapshot.of(*map(np.concatenate, zip(dense, placed)), 1)
    world.id[:] = np.arange(1, len(world) + 1) + (np.repeat([1, 2], [len(dense[2]), len(diffuse[2])]) << 40)
    pool = start_pool("--ic", write_hdf5(folder / "ic.hdf5", world), "--G", 1, "--softening", 0.05, "--dt", 0.06,
                      "--substeps", 300, "--kernel", "plummer", "--steps", steps, "--servers", 2, "--stay")
    return client.connect(pool.servers[0].url, pool.token, progress=False).wait(steps)


def test_a_dense_galaxy_gains_the_debris_of_a_heavier_one(start_pool, tmp_path):
    rng = np.random.default_rng(5)
    step = last_step(start_pool, tmp_path, plummer(rng, 1500, 0.3, 0.15), plummer(rng, 2000, 0.4, 3), 0.4, 4)
    assert step.groups().masses.sum() > 0.9 * step.bound().mass


def test_it_does_so_even_if_what_is_left_of_that_one_is_as_heavy(start_pool, tmp_path):
    rng = np.random.default_rng(3)
    step = last_step(start_pool, tmp_path, plummer(rng, 750, 0.3, 0.15), plummer(rng, 1500, 0.6, 3),
                     0.4 * (0.9 / 0.7)**0.5, 5)
    groups = step.groups()
    assert groups.masses.sum() > 0.85 * step.bound().mass
    assert [step.sums(group=int(id)).mass for id in groups.ids] == pytest.approx(groups.masses)
    assert step.sums(group=groups.ids).mass == pytest.approx(groups.masses.sum()), "no particle is in two groups"
