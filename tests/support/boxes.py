"""Periodic boxes whose evolution is known, and the files of their generators, written without any of Driftwell's code.

Lengths are in Mpc/h, masses in 1e10 solar masses over h, and velocities are peculiar ones in km/s.
"""

import dataclasses
import struct
from pathlib import Path

import h5py
import numpy as np

from support.snapshots import Snapshot, write_gadget, write_hdf5

CRITICAL_DENSITY = 27.7519737
MEGAPARSEC_CM = 3.085678e24


@dataclasses.dataclass
class Universe:
    omega_m: float = 0.308
    omega_lambda: float = 0.692
    omega_r: float = 0.0
    w0: float = -1.0
    wa: float = 0.0
    h: float = 0.678

    def keys(self) -> str:
        return ",".join(f"{key}={value}" for key, value in vars(self).items())

    def hubble(self, a: float) -> float:
        curvature = 1 - self.omega_m - self.omega_r - self.omega_lambda
        dark = self.omega_lambda * a ** (-3 * (1 + self.w0 + self.wa)) * np.exp(-3 * self.wa * (1 - a))
        return 100 * np.sqrt(self.omega_r / a**4 + self.omega_m / a**3 + curvature / a**2 + dark)

    def growth(self, start: float, end: float) -> tuple[float, float]:
        """By linear theory: the displacement and the peculiar velocity at `end` of a mode that is 1 at `start`, and
        grows there as the scale factor does."""
        def rates(a: float, state: np.ndarray) -> np.ndarray:
            return np.array([state[1] / a**2, 1.5e4 * self.omega_m * state[0] / a]) / (a * self.hubble(a))

        state, edges = np.array([1, start**2 * self.hubble(start)]), np.geomspace(start, end, 200)
        for a, step in zip(edges, np.diff(edges)):
            one = rates(a, state)
            two = rates(a + step / 2, state + step / 2 * one)
            three = rates(a + step / 2, state + step / 2 * two)
            state = state + step / 6 * (one + 2 * two + 2 * three + rates(a + step, state + step * three))
        return state[0], state[1] / end


def lattice(count: int, side: float) -> np.ndarray:
    return (np.indices((count,) * 3).reshape(3, -1).T + 0.5) * (side / count)


def nearest(separation: np.ndarray, side: float) -> np.ndarray:
    return (separation + side / 2) % side - side / 2


def ripples(rng: np.random.Generator, places: np.ndarray, side: float, rms: float) -> np.ndarray:
    """A displacement without curl, made of a few dozen waves."""
    total = np.zeros_like(places)
    for wave in rng.integers(-3, 4, (40, 3)):
        if wave.any():
            total += np.outer(np.sin(2 * np.pi * (places @ wave / side + rng.random())), wave / (wave @ wave))
    return total * rms / np.sqrt((total**2).sum(1).mean())


@dataclasses.dataclass
class Box:
    particles: Snapshot
    side: float
    a: float
    universe: Universe

    @classmethod
    def growing(cls, places: np.ndarray, displacement: np.ndarray, side: float, a: float, universe: Universe,
                weights: np.ndarray | None = None, types: np.ndarray | int = 1) -> "Box":
        """Zel'dovich's approximation. The masses are in the ratio of the weights."""
        weights = np.ones(len(places)) if weights is None else weights
        mass = universe.omega_m * CRITICAL_DENSITY * side**3 * weights / weights.sum()
        velocity = displacement * a * universe.hubble(a)
        return cls(Snapshot.of((places + displacement) % side, velocity, mass, types), side, a, universe)

    def _scaled(self, length: float, mass: float, velocity: float) -> Snapshot:
        own = self.particles
        return dataclasses.replace(own, position=own.position * length, mass=own.mass * mass,
                                   velocity=own.velocity * velocity)

    def write_gadget_binary(self, path: Path, length: float = 1, files: int = 1) -> Path:
        """As N-GenIC does with a `length` of 1000, and MUSIC with 1. The file states no units."""
        first = write_gadget(path, self._scaled(length, 1, self.a**-0.5), files=files, time=self.a)
        for part in [first] if files == 1 else path.parent.glob(f"{path.name}.*"):
            contents = bytearray(part.read_bytes())
            struct.pack_into("<d", contents, 4 + 80, 1 / self.a - 1)
            struct.pack_into("<4d", contents, 4 + 128, self.side * length, self.universe.omega_m,
                             self.universe.omega_lambda, self.universe.h)
            part.write_bytes(contents)
        return first

    def write_gadget_hdf5(self, path: Path, **header: object) -> Path:
        """As monofonIC does. The file states no units."""
        with h5py.File(write_hdf5(path, self._scaled(1, 1, self.a**-0.5), mass_table=True, time=self.a), "r+") as file:
            stated = dict(Redshift=1 / self.a - 1, BoxSize=self.side, Omega0=self.universe.omega_m,
                          OmegaLambda=self.universe.omega_lambda, HubbleParam=self.universe.h) | header
            file["Header"].attrs.update({name: value for name, value in stated.items() if value is not None})
        return path

    def write_swift(self, path: Path) -> Path:
        """As monofonIC and MUSIC do. The former writes no cosmology."""
        h = self.universe.h
        with h5py.File(write_hdf5(path, self._scaled(1 / h, 1 / h, 1), time=self.a), "r+") as file:
            file["Header"].attrs.update(Redshift=[1 / self.a - 1], BoxSize=self.side / h, Dimension=3)
            file.create_group("Units").attrs.update({
                "Unit mass in cgs (U_M)": 1.98841e43, "Unit length in cgs (U_L)": 3.08567758149e24,
                "Unit time in cgs (U_t)": 3.08567758149e19})
        return path


def rippled_box(rng: np.random.Generator, count: int = 12, side: float = 10, a: float = 0.02,
                universe: Universe | None = None) -> Box:
    """Its first haloes collapse at about a = 0.2."""
    places = lattice(count, side)
    return Box.growing(places, ripples(rng, places, side, 0.7 * side * a), side, a, universe or Universe())


def rippled_zoom(rng: np.random.Generator, side: float = 10, a: float = 0.02) -> Box:
    """As MUSIC makes one: the boundary particles have type 5, and masses of their own."""
    levels = []
    for count, inner, outer in (8, 0.25, 1), (16, 0.125, 0.25), (32, 0, 0.125):
        places = lattice(count, side)
        distance = np.abs(places / side - 0.5).max(1)
        levels.append((places[(distance > inner) & (distance < outer)], count))
    places = np.concatenate([places for places, _ in levels])
    counts = np.concatenate([np.full(len(places), count) for places, count in levels])
    return Box.growing(places, ripples(rng, places, side, 0.5 * side * a), side, a, Universe(), counts**-3.0,
                       np.where(counts == 32, 1, 5))
