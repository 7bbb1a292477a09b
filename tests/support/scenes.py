"""Compound scenes from a seed: hosts, discs, satellites, streams, shells, clumps and black holes, with random ratios of
mass, size, count and softening. Nothing here is in equilibrium, since only the forces of one moment are wanted."""

import dataclasses
import functools
import operator

import numpy as np

from support.snapshots import TYPES, Snapshot
from support.workloads import Workload, on_spheres

HOLE_TYPE = 5
SIZE, MASS = 30.0, 100.0  # Of a large host. All other sizes and masses are drawn relative to these.


@dataclasses.dataclass
class Scene:
    workload: Workload
    accuracy: float
    parts: list

    def __str__(self):
        lengths = len(set(self.workload.softenings()[np.unique(self.workload.snapshot.type)]))
        return f"{' + '.join(self.parts)}; {lengths} {self.workload.kernel}"


def between(rng, low, high, count=None):
    """Evenly in the logarithm."""
    return np.exp(rng.uniform(np.log(low), np.log(high), count))


def turned(rng, places):
    """Half of all parts keep their axes, which then lie along those of the tree."""
    return places if rng.random() < 0.5 else places @ np.linalg.qr(rng.normal(size=(3, 3)))[0]


def spheroid(rng, count):
    """With a scale of 1: a cusp, a steeper one, a core or an even ball, of which some are flattened."""
    share = rng.uniform(0, rng.choice([0.8, 0.95, 0.99]), count)
    radii = [np.sqrt(share) / (1 - np.sqrt(share)), share / (1 - share), (share ** (-2 / 3) - 1) ** -0.5,
             np.cbrt(share)][rng.choice(4, p=[0.45, 0.1, 0.35, 0.1])]
    axes = between(rng, 0.3, 1, 3) if rng.random() < 0.3 else 1
    return turned(rng, on_spheres(rng, radii) * axes)


def somewhere(rng, nearest, farthest):
    return on_spheres(rng, between(rng, nearest, farthest, 1))


def host(rng, count):
    return spheroid(rng, count) * SIZE * between(rng, 0.3, 1), MASS * between(rng, 0.1, 1)


def companion(rng, count):
    """Anything from a second host to a dwarf that is far smaller than its distance."""
    size = between(rng, 1e-3, 0.5)
    return SIZE * (spheroid(rng, count) * size + somewhere(rng, 0.05, 10)), MASS * size**2 * between(rng, 1e-3, 10)


def disc(rng, count):
    radius, azimuth = rng.gamma(2, 1, count), rng.uniform(0, 2 * np.pi, count)
    if rng.random() < 0.3:  # Two arms.
        azimuth = np.pi * rng.integers(2, size=count) + 3 * np.log(radius) + rng.normal(0, 0.3, count)
    height = rng.logistic(0, between(rng, 1e-3, 0.1), count)
    places = turned(rng, np.column_stack([radius * np.cos(azimuth), radius * np.sin(azimuth), height]))
    centre = somewhere(rng, 0.1, 3) if rng.random() < 0.3 else 0
    return SIZE * (places * between(rng, 0.03, 0.3) + centre), MASS * between(rng, 1e-4, 0.3)


def satellites(rng, count):
    number = min(int(between(rng, 3, 500)), count)
    sizes = between(rng, 1e-3, 0.05) * between(rng, 0.5, 2, number)
    weights = between(rng, 1, rng.choice([1.01, 100]), number)
    which = rng.choice(number, count, p=weights / weights.sum())
    places = spheroid(rng, count) * sizes[which, None] + spheroid(rng, number)[which]
    return SIZE * places, MASS * between(rng, 1e-4, 0.3)


def clumps(rng, count):
    """Of 5 to 1,000 particles, and often smaller than the softening. Some stand on a lattice, where pulls cancel."""
    number = count // int(between(rng, 5, 1000)) + 1
    side = int(np.cbrt(number)) + 1
    lattice = np.indices((side,) * 3).reshape(3, -1).T / side - 0.5
    centres = (lattice if rng.random() < 0.3 else spheroid(rng, number)) * between(rng, 0.03, 1)
    places = rng.normal(0, between(rng, 1e-5, 3e-3), (count, 3)) + centres[rng.integers(len(centres), size=count)]
    return SIZE * places, MASS * between(rng, 1e-4, 1)


def stream(rng, count):
    """An arc, a ring, or a few turns of a spiral."""
    angle = rng.uniform(0, rng.choice([between(rng, 0.3, 6), 2 * np.pi, 15]), count)
    radius = 1 + rng.choice([0, 0.05]) * angle
    places = np.column_stack([radius * np.cos(angle), radius * np.sin(angle), 0 * angle])
    places += rng.normal(0, between(rng, 1e-3, 0.05), (count, 3))
    return SIZE * between(rng, 0.2, 3) * turned(rng, places), MASS * between(rng, 1e-6, 0.1)


def shell(rng, count):
    """A whole one, or its cap."""
    places = on_spheres(rng, 1 + between(rng, 3e-3, 0.5) * rng.random(count))
    if rng.random() < 0.5:
        places[:, 2] = np.abs(places[:, 2])
    return SIZE * between(rng, 0.2, 3) * turned(rng, places), MASS * between(rng, 1e-4, 1)


PARTS = {host: 1, companion: 3, disc: 3, satellites: 3, clumps: 1, stream: 2, shell: 1}  # With their chances.


def holes(rng, others):
    """Each lies beside a random particle, or at the centre."""
    count = int(between(rng, 1, 30))
    places = others.position[rng.integers(len(others), size=count)] + rng.normal(0, 1e-3 * SIZE, (count, 3))
    places[0] *= rng.integers(2)
    return Snapshot.of(places, 0, others.mass.sum() * between(rng, 1e-6, 0.1, count), HOLE_TYPE)


def scene(seed, fewest=200_000, most=400_000):
    rng = np.random.default_rng(seed)
    chances = np.array(list(PARTS.values())) / sum(PARTS.values())
    makers = [host] * (rng.random() < 0.8) + list(rng.choice(list(PARTS), rng.integers(1, 5), p=chances))
    shares = between(rng, 0.003, 1, len(makers))
    counts = np.ceil(shares / shares.sum() * between(rng, fewest, most)).astype(int)
    equal_masses = rng.random() < 0.15
    parts, names = [], []
    for index, (make, count) in enumerate(zip(makers, counts)):
        places, mass = make(rng, count)
        masses = np.full(count, MASS / counts.sum() if equal_masses else mass / count)
        if rng.random() < 0.15:
            masses *= between(rng, 0.01, 1, count) * 5
        are_tracers = index > 0 and rng.random() < 0.05
        parts.append(Snapshot.of(places, 0, 0 if are_tracers else masses, 1 + index % 4))
        names.append(f"{make.__name__}{' of tracers' * are_tracers} {count}")
    whole = functools.reduce(operator.add, parts)
    if rng.random() < 0.4:
        whole += holes(rng, whole)
        names.append(f"holes {np.sum(whole.type == HOLE_TYPE)}")

    softening = SIZE * between(rng, 1e-4, 3e-2) * (between(rng, 0.1, 3, TYPES) if rng.random() < 0.5 else 1)
    kernel = "plummer" if rng.random() < 0.15 else "spline"
    accuracy = rng.choice([1e-3, 1e-2, 3e-3, 5e-4, 3e-4, 1e-4], p=[0.75, 0.05, 0.05, 0.05, 0.07, 0.03])
    workload = Workload(whole, softening, 1e-5, kernel=kernel, ends_in_zeros=True)
    return Scene(workload, float(accuracy), names)
