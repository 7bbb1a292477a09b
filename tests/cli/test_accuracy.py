"""The default settings meet the reference accuracy, on ordinary input and on awkward input."""

import dataclasses

import h5py
import numpy as np
import pytest

from support import direct, workloads


def assert_accurate(result, workload, samples=1000, mend=None):
    snapshot = mend(result, workload) if mend else result.snapshot()
    if misses := direct.misses(direct.report(snapshot, workload, samples)):
        pytest.fail(f"errors at the percentiles {direct.PERCENTILES}: {misses}")


def with_true_kicks_below_the_grid(result, workload):
    """No 64-bit grid holds the kicks of the farthest outliers. `--forces` must show them rounded to the velocity grid,
    and accurate otherwise. This takes that rounding away."""
    snapshot = result.snapshot()
    with h5py.File(result.path) as file:
        half_unit = file["Driftwell"].attrs["VelocityUnit"] / workload.dt / 2
    assert half_unit < 2.0**-45 * np.median(np.linalg.norm(snapshot.acceleration, axis=1))
    rows = np.flatnonzero(snapshot.type == 2)
    error = snapshot.acceleration[rows] - direct.field(snapshot, workload, rows)[0]
    snapshot.acceleration[rows] -= np.clip(error, -half_unit, half_unit)
    return snapshot


@pytest.mark.parametrize("kernel", ["spline", "plummer"])
@pytest.mark.parametrize("name", workloads.ORDINARY)
def test_ordinary_workloads(name, kernel, rng, evolve):
    workload = dataclasses.replace(workloads.ORDINARY[name](rng, 50_000), kernel=kernel)
    assert_accurate(evolve(workload, 0, "--forces"), workload)


def test_a_collapse_at_its_densest(rng, evolve):
    workload = workloads.collapse(rng, 20_000)
    assert_accurate(evolve(workload, 96, "--forces"), workload)


def test_the_hardest_steps_of_a_collapse_have_a_margin_of_a_tenth(evolve):
    # The sphere is clumpiest just before it bounces, at step 45. A smaller run would get a finer tolerance.
    state = "collapse:n=2e5,seed=3"
    for steps in 42, 2:
        result = evolve(state, steps, "--forces", "--dt", 0.0005 * np.cbrt(10))
        state = result.path
        truth = evolve(state, 0, "--forces", "--accuracy", 3e-5).snapshot().acceleration
        errors = np.linalg.norm(result.snapshot().acceleration - truth, axis=1) / np.linalg.norm(truth, axis=1)
        assert np.all(np.percentile(errors, direct.PERCENTILES) <= 0.9 * np.array(direct.REFERENCE))


@pytest.mark.parametrize("name", workloads.AWKWARD)
def test_awkward_input(name, rng, evolve):
    workload = workloads.AWKWARD[name](rng, 20_000)
    start = evolve(workload, 0, "--forces")
    if workload.version:  # The newest version takes such particles only from a run that is under way.
        start = evolve(start.path, 0, "--physics-version", 6, "--new-grid", "--forces")
    assert_accurate(start, workload, mend=with_true_kicks_below_the_grid if name == "outliers" else None)

    given = workload.snapshot
    finest = workload.softenings()[given.type].min()
    stride = np.median(np.abs(given.velocity - np.median(given.velocity, axis=0))) * workload.dt
    assert np.abs(start.snapshot().position - given.position).max() <= max(1e-4 * finest, 1e-7 * stride)

    there = evolve(workload, 3)
    assert evolve(there.path, 3, "--dt", -workload.dt).digests == there.digests[::-1]


def test_a_spline_that_ends_in_the_outskirts(rng, evolve):
    # A smaller run would get a finer tolerance, which hides the error.
    workload = workloads.softenings_over_decades(rng, 200_000)
    snapshot = evolve(workload, 0, "--forces").snapshot()
    widest = np.flatnonzero(snapshot.type == 5)
    outermost = widest[np.argsort(np.linalg.norm(snapshot.position[widest], axis=1))[-len(widest) // 100:]]
    errors = direct.errors(snapshot, workload, outermost)[0]
    assert np.all(np.percentile(errors, direct.PERCENTILES) <= direct.REFERENCE_FOR_A_PART)


def test_a_system_far_smaller_than_its_softening_keeps_its_shape(rng, evolve):
    workload = workloads.far_smaller_than_its_softening(rng, 100)
    assert np.abs(evolve(workload, 0).snapshot().position - workload.snapshot.position).max() < 1e-13


@pytest.mark.parametrize("make", [workloads.cold_fall_onto_a_speck, workloads.a_speck_that_the_step_blows_apart,
                                  workloads.point_masses, workloads.fast_bulk_motion])
def test_the_grid_has_room_for_a_long_run(make, rng, evolve):
    assert len(evolve(make(rng, 60), 2000, threads=1).lines) == 2001


@pytest.mark.parametrize("count", [1, 2, 3, 17, 300])
def test_very_few_particles(count, rng, evolve):
    workload = workloads.plummer(rng, count)
    assert_accurate(evolve(workload, 2, "--forces"), workload)


@pytest.mark.parametrize("accuracy", [1e-2, 1e-4])
def test_the_accuracy_setting_bounds_the_median_error(accuracy, rng, evolve):
    workload = workloads.merger(rng, 30_000)
    snapshot = evolve(workload, 0, "--forces", "--accuracy", accuracy).snapshot()
    assert np.median(direct.errors(snapshot, workload, range(0, len(snapshot), 100))[0]) <= accuracy


@pytest.mark.parametrize("name", ["collapse", "outliers", "escapers", "fast_bulk_motion", "black_hole_among_dust"])
def test_a_step_applies_the_true_kick(name, rng, evolve):
    workload = (workloads.ORDINARY | workloads.AWKWARD)[name](rng, 3000)
    before, after = evolve(workload, 0).snapshot(), evolve(workload, 1).snapshot()
    midway = dataclasses.replace(before, position=before.position + before.velocity * workload.dt / 2)
    rows = np.flatnonzero(before.type != 2)  # No grid can hold the kicks of outliers.
    kick = direct.field(midway, workload, rows)[0] * workload.dt
    error = np.linalg.norm((after.velocity - before.velocity)[rows] - kick, axis=1) / np.linalg.norm(kick, axis=1)
    assert np.all(np.percentile(error, direct.PERCENTILES) <= direct.REFERENCE)
