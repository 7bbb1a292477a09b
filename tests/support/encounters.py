"""Follows the nuclei of an encounter through a real run."""

from pathlib import Path

import numpy as np
from scipy.interpolate import CubicHermiteSpline

from support.program import driftwell
from support.snapshots import read_hdf5


def densest_part(particles):
    """The few dozen particles, or the tenth of them, that shrinking spheres leave (Power et al. 2003)."""
    fewest = max(30, len(particles) // 10)
    while len(particles) > fewest:
        distances = np.linalg.norm(particles.position - particles.position.mean(axis=0), axis=1)
        particles = particles[np.argsort(distances)[:max(fewest, int(0.8 * len(particles)))]]
    return particles


def separations(ic, dt, steps, folder, every=10, threads=1):
    """Returns times, and the distance between the stellar nuclei of galaxies 1 and 2 at each."""
    driftwell("evolve", "--ic", ic, "--dt", dt, "--steps", steps, "--snapshot-every", every, "--threads", threads,
              "--out", Path(folder, "orbit.hdf5"), timeout_s=None)
    offsets, velocities = [], []
    for path in sorted(Path(folder).glob("orbit_*.hdf5")):
        world = read_hdf5(path)
        path.unlink()
        first, second = (densest_part(world[(world.id >> np.uint64(40) == galaxy) & (world.type > 1)]) for galaxy in (1, 2))
        offsets.append(second.position.mean(axis=0) - first.position.mean(axis=0))
        velocities.append(second.velocity.mean(axis=0) - first.velocity.mean(axis=0))
    path = CubicHermiteSpline(every * dt * np.arange(len(offsets)), offsets, velocities)
    times = np.linspace(0, path.x[-1], 20 * len(offsets))
    return times, np.linalg.norm(path(times), axis=1)


def first_pericentre(times, distances):
    """Its time and distance: the least separation before that has risen again by a fifth."""
    receding = np.flatnonzero(distances > 1.2 * np.minimum.accumulate(distances))
    nearest = np.argmin(distances[:receding[0] if len(receding) else None])
    return times[nearest], distances[nearest]
