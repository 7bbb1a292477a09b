"""The quantity `potential` has the well of every heavy particle, whatever their number, type and masses."""

from pathlib import Path
from typing import Any, Callable

import numpy as np
import pytest

from support.program import driftwell
from support.queries import arrays
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, blob, on_spheres

NEIGHBOUR = 1e-6  # Its mass.


def with_retinue(rng: np.random.Generator, heavy: Snapshot) -> Snapshot:
    """Gives each of the first hundred a light neighbour within its softening."""
    places = heavy.position[:100]
    return heavy + Snapshot.of(places + on_spheres(rng, np.full(len(places), 0.01)), 0, NEIGHBOUR)


def among_stars(count: int, mass: float, type: int) -> Callable[[np.random.Generator], Snapshot]:
    return lambda rng: with_retinue(rng, blob(rng, count, mass, type=type)) + blob(rng, 30_000)


def pairs(rng: np.random.Generator) -> Snapshot:
    first = blob(rng, 800, 5)
    second = Snapshot.of(first.position + on_spheres(rng, np.full(len(first), 0.02)), 1, first.mass)
    return first + second + blob(rng, 30_000)


def dominant(rng: np.random.Generator) -> Snapshot:
    return Snapshot.of([[1, 1, 1], [2, 1.5, 1], [2, 1.6, 1.2]], 0, [500, 200, 50], 5) + blob(rng, 20_000, 1, 3)


CASES = {"few of the stars' type": among_stars(20, 0.2, 1), "thousands of holes": among_stars(3000, 20, 5),
         "equal pairs": pairs, "heavier than all the rest": dominant}


@pytest.mark.parametrize("case", CASES)
def test_the_potential_has_its_promised_accuracy(case: str, start_pool: Any, tmp_path: Path) -> None:
    snapshot = CASES[case](np.random.default_rng(4))
    workload = Workload(snapshot, [0, 0.01, 0, 0, 0, 0.005], 1e-9)
    flags = "--ic", write_hdf5(tmp_path / "in.hdf5", snapshot), *workload.flags(), "--steps", 0
    driftwell("evolve", *flags, "--accuracy", 1e-4, "--forces", "--threads", 2, "--out", tmp_path / "true.hdf5")
    world = read_hdf5(tmp_path / "true.hdf5")
    pool = start_pool(*flags, "--stay", "--servers", 2)
    pool.wait_for_step(0)

    # Close neighbours share a bin, which shows an error that they share. Most other bins have one particle.
    found = arrays(pool, "histogram", x="x", xrange=[-15, 15], xbins=256, y="y", yrange=[-15, 15], ybins=256,
                   mean="potential")
    edges, filled = (found["x_edges"], found["y_edges"]), found["count"] > 0
    true = np.histogram2d(*world.position.T[:2], edges, weights=world.mass * world.potential)[0]
    errors = np.abs(found["mean_potential"][filled] * found["mass"][filled] / true[filled] - 1)
    assert np.median(errors) < 2e-4 and np.quantile(errors, 0.99) < 1e-3 and errors.max() < 5e-3

    for i in np.flatnonzero(world.mass == NEIGHBOUR)[:10]:
        one = arrays(pool, "profile", ids=world.id[i], rmax=1e5, scale="linear", bins=1, mean="potential")
        assert one["mean_potential"][0] == pytest.approx(world.potential[i], rel=4e-3)


def test_a_large_crowd_leaves_the_room_to_the_heavy_particles(start_pool: Any, tmp_path: Path) -> None:
    rng = np.random.default_rng(5)
    snapshot = with_retinue(rng, blob(rng, 1500, 8)) + blob(rng, 70_000)
    flags = "--ic", write_hdf5(tmp_path / "in.hdf5", snapshot), *Workload(snapshot, 0.01, 1e-9).flags(), "--steps", 0
    pool = start_pool(*flags, "--stay", "--servers", 2)
    driftwell("evolve", *flags, "--forces", "--threads", 2, "--out", tmp_path / "true.hdf5")
    world = read_hdf5(tmp_path / "true.hdf5")
    pool.wait_for_step(0)
    for i in np.flatnonzero(world.mass == NEIGHBOUR)[:30]:
        one = arrays(pool, "profile", ids=world.id[i], rmax=1e5, scale="linear", bins=1, mean="potential")
        assert one["mean_potential"][0] == pytest.approx(world.potential[i], rel=4e-3)


def test_heavy_particles_that_overfill_one_model(start_pool: Any, tmp_path: Path) -> None:
    rng = np.random.default_rng(7)
    snapshot = with_retinue(rng, blob(rng, 14_000, 100)) + blob(rng, 70_000, 5)
    flags = "--ic", write_hdf5(tmp_path / "in.hdf5", snapshot), *Workload(snapshot, 0.01, 1e-9).flags(), "--steps", 0
    pool = start_pool(*flags, "--stay", "--servers", 2)
    driftwell("evolve", *flags, "--forces", "--threads", 2, "--out", tmp_path / "true.hdf5")
    world = read_hdf5(tmp_path / "true.hdf5")
    pool.wait_for_step(0)
    everywhere = dict(rmax=1e5, scale="linear", bins=1, mean="potential")
    for i in np.flatnonzero(world.mass == NEIGHBOUR)[:60]:
        one = arrays(pool, "profile", ids=world.id[i], **everywhere)
        assert one["mean_potential"][0] == pytest.approx(world.potential[i], rel=4e-3)

    # Each particle is in exactly one tile, whether it is summed or returned.
    whole = arrays(pool, "profile", **everywhere)
    assert whole["count"][0] == len(world)
    assert whole["mean_potential"][0] == pytest.approx(np.average(world.potential, weights=world.mass), rel=2e-4)
    limit = np.median(world.potential)
    deep = arrays(pool, "particles", cut=f"potential::{limit}", fields="ids")["ids"]
    assert len(set(deep)) == len(deep) == arrays(pool, "sums", cut=f"potential::{limit}")["count"]
    is_clear = np.abs(world.potential / limit - 1) > 1e-2
    assert np.array_equal(np.isin(world.id, deep)[is_clear], (world.potential < limit)[is_clear])


def pool_and_truth(start_pool: Any, folder: Path, snapshot: Snapshot, softening: float) -> tuple[Any, Snapshot]:
    workload = Workload(snapshot, softening, 1e-9)
    flags = "--ic", write_hdf5(folder / "in.hdf5", snapshot), *workload.flags(), "--steps", 0
    pool = start_pool(*flags, "--stay", "--servers", 2)
    driftwell("evolve", *flags, "--forces", "--threads", 2, "--out", folder / "true.hdf5")
    pool.wait_for_step(0)
    return pool, read_hdf5(folder / "true.hdf5")


def mean_potential(pool: Any, **selection: Any) -> float:
    return float(arrays(pool, "profile", rmax=1e5, scale="linear", bins=1, mean="potential",
                        **selection)["mean_potential"][0])


CROWDS = {"a crowd": lambda rng: with_retinue(rng, blob(rng, 75_000, 50)) + blob(rng, 75_000, 50),
          "a few among very many": lambda rng: with_retinue(rng, blob(rng, 300, 5)) + blob(rng, 600_000)}


@pytest.mark.parametrize("case", CROWDS)
def test_no_well_is_missing_however_many_particles_there_are(case: str, start_pool: Any, tmp_path: Path) -> None:
    pool, world = pool_and_truth(start_pool, tmp_path, CROWDS[case](np.random.default_rng(8)), 0.01)
    for i in np.flatnonzero(world.mass == NEIGHBOUR)[:30]:
        assert mean_potential(pool, ids=world.id[i]) == pytest.approx(world.potential[i], rel=4e-3)


def test_missing_well_bounds_what_the_neighbours_of_a_crowd_lack(start_pool: Any, tmp_path: Path) -> None:
    """P297. These wells are too shallow to be corrected, so some of them are really missing."""
    rng = np.random.default_rng(11)
    snapshot = with_retinue(rng, blob(rng, 50_000, 50)) + blob(rng, 50_000, 50)
    pool, world = pool_and_truth(start_pool, tmp_path, snapshot, 0.1)
    assert "missing_well" not in arrays(pool, "profile", rmax=1e5)
    errors = []
    for i in np.flatnonzero(world.mass == NEIGHBOUR)[:30]:
        one = arrays(pool, "profile", ids=world.id[i], rmax=1e5, scale="linear", bins=1, mean="potential")
        errors.append(1 - one["mean_potential"][0] / world.potential[i])
    assert 5e-4 < max(errors) <= one["missing_well"] <= 4e-3


def test_a_cluster_of_nothing_but_pairs(start_pool: Any, tmp_path: Path) -> None:
    """Every particle lies in its partner's well, and their corrections are too many for one scan."""
    rng = np.random.default_rng(9)
    first = blob(rng, 120_000, 50)
    second = Snapshot.of(first.position + on_spheres(rng, rng.uniform(1e-4, 1e-3, len(first))), 1, first.mass)
    pool, world = pool_and_truth(start_pool, tmp_path, first + second, 1e-4)
    assert mean_potential(pool) == pytest.approx(world.potential.mean(), rel=2e-4)
    limit = np.median(world.potential)
    deep = arrays(pool, "particles", cut=f"potential::{limit}", fields="ids")["ids"]
    assert len(set(deep)) == len(deep)
    is_clear = np.abs(world.potential / limit - 1) > 5e-3
    assert np.array_equal(np.isin(world.id, deep)[is_clear], (world.potential < limit)[is_clear])


@pytest.mark.parametrize("systems", [500, 20_000])
def test_any_number_of_separate_systems(systems: int, start_pool: Any, tmp_path: Path) -> None:
    """P297. One model has room for about a hundred."""
    rng = np.random.default_rng(10)
    clumps = blob(rng, 100_000, 100, 1e-2)
    clumps.position += np.repeat(rng.uniform(-1000, 1000, (systems, 3)), len(clumps) // systems, axis=0)
    pool, world = pool_and_truth(start_pool, tmp_path, clumps, 1e-3)
    assert mean_potential(pool) == pytest.approx(world.potential.mean(), rel=1e-3)
    for i in range(0, len(world), 5000):
        assert mean_potential(pool, ids=world.id[i]) == pytest.approx(world.potential[i], rel=4e-3)
