"""Plummer spheres with G = 1, as arrays of positions, velocities and masses."""

import numpy as np

import driftwell as client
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


def host_with(rng, count, mass, scale, distance):
    """A host with the mass 1 and the scale 3, in which such a satellite circles."""
    host, (positions, velocities, masses) = plummer(rng, 4000, 1, 3), plummer(rng, count, mass, scale)
    placed = positions + (distance, 0, 0), velocities + (0, distance / (distance**2 + 9) ** 0.75, 0), masses
    return map(np.concatenate, zip(host, placed))


def kuzmin_disc(rng, count):
    radii, angles = np.sqrt((1 - rng.uniform(0, 0.9, count)) ** -2 - 1), rng.uniform(0, 2 * np.pi, count)
    speeds = 0.9 * radii / (1 + radii**2) ** 0.75
    warmth = np.hypot(0.1 * speeds, 0.15 / (1 + radii**2) ** 0.4)
    positions = np.c_[radii * np.cos(angles), radii * np.sin(angles), rng.normal(0, 0.1, count)]
    rotation = np.c_[-speeds * np.sin(angles), speeds * np.cos(angles), np.zeros(count)]
    return positions, rotation + rng.normal(size=(count, 3)) * warmth[:, None], np.full(count, 1 / count)


def disc_with(rng, count, scale, distance):
    """A disc of 6,000 particles, with which a satellite of so many more circles."""
    disc, (positions, velocities, masses) = kuzmin_disc(rng, 6000), plummer(rng, count, count / 6000, scale)
    placed = positions + (distance, 0, 0), velocities + (0, 0.9 * distance / (1 + distance**2) ** 0.75, 0), masses
    return map(np.concatenate, zip(disc, placed))


def tilted_discs(rng):
    """A disc at rest, and one of half its mass that stands across it, 2.5 scales away."""
    first, (positions, velocities, masses) = kuzmin_disc(rng, 4000), kuzmin_disc(rng, 2000)
    second = positions[:, [0, 2, 1]] + (2.5, 0, 0), velocities[:, [0, 2, 1]] * 0.5**0.5 + (0, 0.7, 0), masses / 2
    return map(np.concatenate, zip(first, second))
