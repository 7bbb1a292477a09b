"""The forces of large runs meet the accuracy in shells, rings and streams, whose sources' errors add up."""

from typing import Any

import numpy as np
import pytest

from support import direct
from support.snapshots import Snapshot
from support.workloads import Workload, on_spheres

COUNT = 200_000  # With the halo, a run is then large enough for the widest limits.


def shell(rng: np.random.Generator, height: float) -> np.ndarray:
    return on_spheres(rng, np.abs(rng.normal(10, height, COUNT)))


def ring(rng: np.random.Generator, height: float, width: float = 1) -> np.ndarray:
    radius, angle = rng.normal(10, width, COUNT), rng.uniform(0, 2 * np.pi, COUNT)
    return np.column_stack([radius * np.cos(angle), radius * np.sin(angle), rng.normal(0, height, COUNT)])


def stream(rng: np.random.Generator, height: float) -> np.ndarray:
    return ring(rng, height, height)


@pytest.mark.parametrize("shape, height, mass, softening, kernel", [
    (shell, 1.5, 300, 0.1, "spline"), (shell, 0.3, 1e4, 0.3, "spline"), (shell, 0.1, 1, 0.05, "spline"),
    (shell, 0.6, 1000, 0.5, "spline"), (shell, 0.4, 20, 0.03, "spline"), (shell, 0.04, 100, 0.02, "spline"),
    (ring, 0.02, 20, 0.25, "spline"), (ring, 0.7, 0.15, 0.08, "spline"),
    (ring, 0.03, 0.3, 0.15, "plummer"),
    (stream, 0.1, 0.01, 0.04, "spline"), (stream, 0.3, 0.05, [0, 0.4, 0.06, 0, 0, 0], "spline")])
def test_in_a_halo(shape: Any, height: float, mass: float, softening: Any, kernel: str, rng: np.random.Generator,
                   evolve: Any) -> None:
    root = np.sqrt(rng.uniform(0, 0.8, COUNT // 20))
    halo = Snapshot.of(on_spheres(rng, 20 * root / (1 - root)), 1, 80 / len(root))
    turn = np.linalg.qr(rng.normal(size=(3, 3)))[0]
    snapshot = halo + Snapshot.of(shape(rng, height) @ turn, 1, mass / COUNT, 2)
    result = evolve(Workload(snapshot, softening, 1e-5, kernel=kernel), 0, "--forces")

    # A finer accuracy stands in for the direct sum, so that every particle counts.
    found, truth = result.snapshot(), evolve(result.path, 0, "--forces", "--accuracy", 5e-5).snapshot().acceleration
    errors = np.linalg.norm(found.acceleration - truth, axis=1) / np.linalg.norm(truth, axis=1)
    assert np.all(np.percentile(errors, direct.PERCENTILES) <= direct.REFERENCE)
    by_radius = np.argsort(np.linalg.norm(found.position - np.median(found.position, axis=0), axis=1))
    for part in found.type == 1, found.type == 2, by_radius[:COUNT // 100], by_radius[-COUNT // 100:]:
        assert np.all(np.percentile(errors[part], direct.PERCENTILES) <= direct.REFERENCE_FOR_A_PART)
