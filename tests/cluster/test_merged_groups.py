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


def run_of_three_spheres(start_pool: Callable[..., Any], folder: Path, seed: int, steps: int) -> Any:
    """The third sphere settles in the second, and both sink into the first."""
    rng = np.random.default_rng(seed)
    spheres = [sphere(rng, 3000, 1, 1), sphere(rng, 1000, 0.2, 0.5, 5, (0, 0.3, 0)),
               sphere(rng, 400, 0.02, 0.1, 6, (0, 0.3, 0.35))]
    return run_of(start_pool, folder, spheres, True, "--softening", 0.04, "--dt", 0.025, "--substeps", 40,
                  "--steps", steps, "--keep-every", 1, "--physics-version", 11)


def three_spheres(start_pool: Callable[..., Any], folder: Path, seed: int) -> list[Any]:
    """The catalogues of steps 24 to 32."""
    run = run_of_three_spheres(start_pool, folder, seed, 32)
    return [run.wait(step).groups() for step in range(24, 33)]


@pytest.mark.parametrize("seed, last", [(3, 27), (16, 34)])
def test_a_host_keeps_what_it_and_its_nucleus_hold_together(seed: int, last: int, start_pool: Callable[..., Any],
                                                            tmp_path: Path) -> None:
    """In some of these steps, the second sphere's own gravity holds nothing."""
    run = run_of_three_spheres(start_pool, tmp_path, seed, last)
    for step in map(run.wait, range(last - 5, last + 1)):
        assert sorted(step.groups().ids) == [1, 2, 3]
        assert set(step.particles(group=3).ids >> 40) == {3}


def test_a_nucleus_does_not_take_the_place_of_a_living_host(start_pool: Callable[..., Any], tmp_path: Path) -> None:
    listed = [set(groups.ids.tolist()) for groups in three_spheres(start_pool, tmp_path, 1)]
    assert listed[0] == {1, 2, 3}
    assert all(later <= earlier for earlier, later in zip(listed, listed[1:])), listed


@pytest.mark.parametrize("seed, first, last", [(2, [], [(2, 1, 1)]), (23, [(3, 0, 2)], [(3, 0, 2)])])
def test_the_catalogue_says_why_a_system_is_absent(seed: int, first: list[Any], last: list[Any],
                                                   start_pool: Callable[..., Any], tmp_path: Path) -> None:
    """In one seed the second sphere merges into the first, and in the other the third dissolves in the second."""
    catalogues = three_spheres(start_pool, tmp_path, seed)
    assert all(sorted([*groups.ids, *groups.absent_ids]) == [1, 2, 3] for groups in catalogues)
    absent = [list(zip(groups.absent_ids, groups.absent_merged, groups.absent_heirs)) for groups in catalogues]
    assert absent[0] == absent[2] == first and absent[-1] == last
