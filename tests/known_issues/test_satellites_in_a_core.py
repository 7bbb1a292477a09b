"""`groups` is right about a dense satellite that settles in the core of a wider system."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from cluster.test_satellites_that_cross_a_core import run_of, sphere
from support.known_issue import known_issue


def test_a_group_that_has_left_the_list_does_not_come_back(start_pool: Callable[..., Any], tmp_path: Path) -> None:
    """P280. The orbits are chaotic, so the physics version is fixed."""
    rng = np.random.default_rng(1)
    spheres = [sphere(rng, 3000, 1, 1), sphere(rng, 1000, 0.2, 0.5, 5, (0, 0.3, 0)),
               sphere(rng, 400, 0.02, 0.1, 6, (0, 0.3, 0.35))]
    run = run_of(start_pool, tmp_path, spheres, True, "--softening", 0.04, "--dt", 0.025, "--substeps", 40,
                 "--steps", 32, "--keep-every", 1, "--physics-version", 11)
    listed = [set(run.wait(step).groups().ids.tolist()) for step in range(24, 33)]
    assert listed[0] == {1, 2, 3}
    with known_issue("merged-groups-come-back"):
        assert all(later <= earlier for earlier, later in zip(listed, listed[1:])), listed
