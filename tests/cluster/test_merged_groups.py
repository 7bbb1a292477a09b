"""P280: whether two groups have merged does not depend on the phase of their orbit about each other."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from cluster.test_satellites_that_cross_a_core import run_of, sphere


def test_a_group_that_has_merged_does_not_come_back(start_pool: Callable[..., Any], tmp_path: Path) -> None:
    """The orbits are chaotic, so the physics version is fixed."""
    rng = np.random.default_rng(1)
    spheres = [sphere(rng, 1000, 0.2, 0.5), sphere(rng, 300, 0.02, 0.1, 0.15, (0, 0.05, 0))]
    run = run_of(start_pool, tmp_path, spheres, True, "--softening", 0.04, "--dt", 0.025, "--substeps", 12,
                 "--steps", 8, "--keep-every", 1, "--physics-version", 11)
    listed = [set(run.wait(step).groups().ids.tolist()) for step in range(9)]
    assert listed[0] == {1, 2}
    assert all(later <= earlier for earlier, later in zip(listed, listed[1:])), listed


@pytest.mark.parametrize("seed, mass, scale, x", [(5, 0.05, 0.25, 1), (6, 0.1, 0.4, 1.5)])
def test_like_galaxies_merge_once(seed: int, mass: float, scale: float, x: float, start_pool: Callable[..., Any],
                                  tmp_path: Path) -> None:
    rng = np.random.default_rng(seed)
    spheres = [sphere(rng, 1000, 0.2, 0.5), sphere(rng, 300, mass, scale, x, (0, 0.15, 0))]
    run = run_of(start_pool, tmp_path, spheres, True, "--softening", 0.04, "--dt", 0.025, "--substeps", 40,
                 "--steps", 22, "--keep-every", 1, "--physics-version", 11)
    counts = [len(run.wait(step).groups().ids) for step in range(8, 23)]
    assert counts[0] == 2 and counts[-1] == 1 and counts == sorted(counts, reverse=True)
