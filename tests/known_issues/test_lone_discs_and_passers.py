"""A lone disc is one group, and a host's centre is its own."""

import numpy as np

import driftwell as client
from support.known_issue import known_issue
from support.snapshots import write_hdf5
from support.workloads import blob


def run_of(start_pool, folder, positions, velocities, masses):
    world = blob(np.random.default_rng(0), len(masses), 1, 1)
    world.position[:], world.velocity[:], world.mass[:] = positions, velocities, masses
    pool = start_pool("--ic", write_hdf5(folder / "ic.hdf5", world), "--G", 1, "--softening", 0.02, "--dt", 1e-4,
                      "--steps", 0, "--stay")
    pool.wait_for_step(0)
    return client.connect(pool.servers[0].url, pool.token, progress=False)


def plummer(rng, count, mass, scale):
    def directions():
        vectors = rng.normal(size=(count, 3))
        return vectors / np.linalg.norm(vectors, axis=1)[:, None]

    radii = scale / np.sqrt(rng.uniform(0, 0.99, count) ** (-2 / 3) - 1)
    speeds = np.sqrt(rng.beta(1.5, 4.5, count) * 2 * mass / np.hypot(radii, scale))
    return directions() * radii[:, None], directions() * speeds[:, None], np.full(count, mass / count)


def kuzmin_disc(rng, count):
    radii, angles = np.sqrt((1 - rng.uniform(0, 0.9, count)) ** -2 - 1), rng.uniform(0, 2 * np.pi, count)
    speeds = 0.9 * radii / (1 + radii**2) ** 0.75
    warmth = np.hypot(0.1 * speeds, 0.15 / (1 + radii**2) ** 0.4)
    positions = np.c_[radii * np.cos(angles), radii * np.sin(angles), rng.normal(0, 0.1, count)]
    rotation = np.c_[-speeds * np.sin(angles), speeds * np.cos(angles), np.zeros(count)]
    return positions, rotation + rng.normal(size=(count, 3)) * warmth[:, None], np.full(count, 1 / count)


def test_a_lone_disc_is_one_group(start_pool, tmp_path):
    run = run_of(start_pool, tmp_path, *kuzmin_disc(np.random.default_rng(3), 4000))
    listed, bound = run.groups().counts[0], run.bound().bound_count
    with known_issue("groups-split-a-lone-disc"):
        assert listed > 0.85 * bound


def test_a_passer_does_not_move_its_hosts_centre(start_pool, tmp_path):
    rng = np.random.default_rng(2)
    host, (positions, velocities, masses) = plummer(rng, 3000, 1, 3), plummer(rng, 1000, 0.3, 0.1)
    passer = positions + (2, 0, 0), velocities + (0, 1.55, 0), masses
    found = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, passer))).bound()
    assert found.bound_count < 3150
    with known_issue("bound-takes-a-passers-centre"):
        assert found.centre[0] < 1
