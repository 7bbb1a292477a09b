"""The force meets the accuracy also where the pulls are many times their sum."""

import dataclasses

import h5py
import numpy as np
import pytest

from support import direct, workloads
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, on_spheres


def assert_meets(accuracy, workload, rng, evolve):
    snapshot = evolve(workload, 0, "--forces", "--accuracy", accuracy).snapshot()
    errors = direct.errors(snapshot, workload, rng.permutation(len(snapshot))[:1000])[0]
    assert np.median(errors) <= accuracy and np.percentile(errors, 99) <= 5 * accuracy


@pytest.mark.parametrize("mass, accuracy", [(0.003, 3e-4), (0, 1e-3), (0, 1e-5)])
def test_light_particles_inside_a_shell(mass, accuracy, evolve):
    rng = np.random.default_rng(5)
    inside = Snapshot.of(on_spheres(rng, 10 * np.cbrt(rng.random(30_000))), 0, mass, 2)
    assert_meets(accuracy, Workload(inside + Snapshot.of(on_spheres(rng, np.full(20_000, 20.0))), 0.1, 1e-5), rng, evolve)


def test_particles_on_a_line(evolve):
    rng = np.random.default_rng(5)
    assert_meets(3e-4, dataclasses.replace(workloads.line(rng, 250_000), cancels=False), rng, evolve)


@pytest.mark.parametrize("inner_radius, softening", [(16, 0.3), (18, 0.05)])
def test_the_inner_edge_of_a_thin_random_shell(inner_radius, softening, evolve):
    rng, count = np.random.default_rng(7), 300_000
    position = on_spheres(rng, np.cbrt(rng.uniform(inner_radius**3, 20**3, count)))
    workload = Workload(Snapshot.of(position, np.zeros((count, 3)), np.full(count, 100 / count), np.full(count, 1)), softening)
    snapshot = evolve(workload, 0, "--forces").snapshot()
    innermost = np.argsort(np.linalg.norm(snapshot.position, axis=1))[:count // 100:3]
    errors = direct.errors(snapshot, workload, innermost)[0]
    assert np.all(np.percentile(errors, direct.PERCENTILES) <= direct.REFERENCE_FOR_A_PART)


def test_a_coarse_accuracy_inside_an_evenly_spaced_shell(evolve):
    rng = np.random.default_rng(5)
    workload = workloads.tracers_in_an_even_shell(rng, 150_000)
    workload.snapshot.mass[:2000] = 7.5e-5  # A millionth of the shell in all, which stands out from the rounding.
    snapshot = evolve(workload, 0, "--forces", "--accuracy", 1e-2).snapshot()
    assert np.median(direct.errors(snapshot, workload, np.flatnonzero(snapshot.type == 2)[:100])[0]) <= 1e-2


@pytest.mark.parametrize("spread_of_masses", [0, 1e-5])
def test_tracers_inside_an_evenly_spaced_shell(spread_of_masses, evolve):
    workload = workloads.tracers_in_an_even_shell(np.random.default_rng(5), 20_000)
    workload.snapshot.mass[2000:] *= 1 + spread_of_masses * np.random.default_rng(1).random(20_000)
    snapshot = evolve(workload, 0, "--forces", "--accuracy", 1e-5).snapshot()
    assert np.median(direct.errors(snapshot, workload, np.flatnonzero(snapshot.type == 2)[:300])[0]) <= 1e-5


def test_the_velocity_grid_resolves_the_kicks_inside_a_large_shell(evolve):
    workload = workloads.tracers_in_an_even_shell(np.random.default_rng(5), 150_000)
    snapshot = evolve(workload, 0, "--forces", "--accuracy", 1e-3).snapshot()
    assert np.median(direct.errors(snapshot, workload, np.flatnonzero(snapshot.type == 2)[:100])[0]) <= 1e-3


@pytest.mark.parametrize("command", ["evolve", "run"])
@pytest.mark.parametrize("version, spread_of_masses, is_accurate", [(10, 1e-5, True), (9, 0, True), (9, 1e-5, False), (8, 0, True), (7, 0, False), (8, 1e-5, False)])
def test_a_run_warns_if_and_only_if_it_misses_the_accuracy(command, version, spread_of_masses, is_accurate, tmp_path):
    workload = workloads.tracers_in_an_even_shell(np.random.default_rng(5), 2000)
    workload.snapshot.mass[2000:] *= 1 + spread_of_masses * np.random.default_rng(1).random(2000)
    flags = ("--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--accuracy", 1e-5,
             "--physics-version", version, "--steps", 1, "--threads", 1)
    out = "--forces", "--out", tmp_path / "out.hdf5"
    if command == "run":
        done = driftwell("run", *flags, "--dir", tmp_path / "run", "--servers", 3)
        driftwell("export", "--from", tmp_path / "run", *out)
    else:
        done = driftwell("evolve", *flags, *out)
    snapshot = read_hdf5(tmp_path / "out.hdf5")
    error = np.median(direct.errors(snapshot, workload, np.flatnonzero(snapshot.type == 2)[:100])[0])
    assert (error <= 1e-5, "may miss --accuracy" not in done.stderr) == (is_accurate, is_accurate)


@pytest.mark.parametrize("version, is_accurate", [(7, False), (10, True)])
def test_written_forces_have_a_warning_of_their_own(version, is_accurate, tmp_path):
    workload = workloads.tracers_in_an_even_shell(np.random.default_rng(5), 2000)
    flags = ("--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--accuracy", 1e-5,
             "--physics-version", version, "--steps", 0, "--threads", 1)
    driftwell("run", *flags, "--dir", tmp_path / "run")
    for command in ("evolve", *flags), ("export", "--from", tmp_path / "run"):
        said = driftwell(*command, "--forces", "--out", tmp_path / "out.hdf5").stderr
        assert ("may miss --accuracy" not in said) == is_accurate


@pytest.mark.parametrize("spread_of_masses", [0, 1e-5, 1e-2])
def test_tracers_inside_a_shell_too_large_for_one_server_to_fetch(spread_of_masses, evolve):
    workload = workloads.tracers_in_an_even_shell(np.random.default_rng(5), 300_000)
    workload.snapshot.mass[2000:] *= 1 + spread_of_masses * np.random.default_rng(1).random(300_000)
    snapshot = evolve(workload, 0, "--forces").snapshot()
    errors = direct.errors(snapshot, workload, np.flatnonzero(snapshot.type == 2)[:100])[0]
    assert np.median(errors) <= 1e-3 and errors.max() <= 5e-3


def test_a_pool_shares_the_sums_for_such_tracers_with_the_same_bits(tmp_path):
    workload = workloads.tracers_in_an_even_shell(np.random.default_rng(5), 270_000)
    flags = "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--steps", 1, "--threads", 1
    assert "may miss --accuracy" not in driftwell("run", *flags, "--dir", tmp_path / "run", "--servers", 3).stderr
    driftwell("export", "--from", tmp_path / "run", "--forces", "--force-batch", 140_000, "--out", tmp_path / "pool.hdf5")
    driftwell("evolve", *flags, "--forces", "--out", tmp_path / "alone.hdf5")
    with h5py.File(tmp_path / "pool.hdf5") as pool, h5py.File(tmp_path / "alone.hdf5") as alone:
        for table in "Velocities", "Acceleration":
            first, second = (file["PartType2"][table][:][np.argsort(file["PartType2/ParticleIDs"])] for file in (pool, alone))
            assert np.array_equal(first, second)
