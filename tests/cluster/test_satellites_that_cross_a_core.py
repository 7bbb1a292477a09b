"""`centres` is right about a dense satellite that crosses the core of a wider system."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import driftwell as client
from support.snapshots import Snapshot, write_hdf5
from support.spheres import plummer

CROSSING = (0, 1.1, 0)


def sphere(rng: np.random.Generator, count: int, mass: float, scale: float, x: float = 0,
           motion: tuple[float, ...] = (0, 0, 0)) -> Snapshot:
    positions, velocities, masses = plummer(rng, count, mass, scale)
    return Snapshot.of(positions + (x, 0, 0), velocities - velocities.mean(axis=0) + motion, masses)


def run_of(start_pool: Callable[..., Any], folder: Path, spheres: list[Snapshot], numbered: bool,
           *flags: object) -> Any:
    world = sum(spheres[1:], spheres[0])
    galaxies = np.repeat(np.arange(1, len(spheres) + 1) * numbered, [len(part) for part in spheres])
    world.id[:] = np.arange(1, len(world) + 1) + (galaxies << 40)
    pool = start_pool("--ic", write_hdf5(folder / "ic.hdf5", world), "--G", 1, "--servers", 2, "--stay", *flags)
    return client.connect(pool.servers[0].url, pool.token, progress=False)


def crossing(start_pool: Callable[..., Any], folder: Path, seed: int, numbered: bool) -> Any:
    rng = np.random.default_rng(seed)
    spheres = [sphere(rng, 5000, 1, 1), sphere(rng, 300, 0.01, 0.12, 0.4, CROSSING)]
    return run_of(start_pool, folder, spheres, numbered, "--softening", 0.02, "--dt", 1e-3, "--steps", 0).wait(0)


@pytest.mark.parametrize("seed", [2, 3])
def test_centres_lists_the_host(start_pool: Callable[..., Any], tmp_path: Path, seed: int) -> None:
    """P157 and P285."""
    step = crossing(start_pool, tmp_path, seed, numbered=True)
    assert step.groups().masses == pytest.approx([1, 0.01], rel=0.05)
    centres = step.centres(count=4).centres
    assert len(centres) == 2


@pytest.mark.parametrize("seed", [0, 2])
def test_a_satellite_without_a_number_has_its_own_velocity(start_pool: Callable[..., Any], tmp_path: Path,
                                                           seed: int) -> None:
    """P286."""
    step = crossing(start_pool, tmp_path, seed, numbered=False)
    found = step.centres(count=1)
    assert found.centres[0] == pytest.approx((0.4, 0, 0), abs=0.05)
    assert step.groups().velocities[1] == pytest.approx(CROSSING, abs=0.02)
    assert found.velocities[0] == pytest.approx(CROSSING, abs=0.1)
