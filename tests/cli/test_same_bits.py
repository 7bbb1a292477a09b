"""A step depends on the world and the physics alone."""

import dataclasses

import h5py
import numpy as np
import pytest

from support import workloads
from support.snapshots import write_hdf5

STEPS = 50
MODEL = "merger:n=20000,seed=3"


def results(evolved):
    return [[line.get(key) for key in ("digest", "energy", "momentum", "angular_momentum")] for line in evolved.lines]


def test_any_number_of_threads(evolve):
    alone = evolve(MODEL, STEPS, threads=1)
    assert len(set(alone.digests)) == STEPS + 1
    for threads in 3, 8:
        assert results(evolve(MODEL, STEPS, threads=threads)) == results(alone)


@pytest.mark.parametrize("version, seed, steps, digest", [(9, 3, 2, "bb0904d59f7933b64cacb6d937b781aa"),
                                                          (10, 1, 1, "caaa76a42147cc62bbd322f41faff754"),
                                                          (11, 2, 1, "e6747248338d240b4cd811b2cad0d9fa"),
                                                          (12, 4, 2, "390ae7423abc14d34c5bf8fab98da876")])
def test_large_runs_keep_their_bits(evolve, version, seed, steps, digest):
    """From 200,000 particles on, version 10 takes shortcuts. The digest of version 9 is from release 0.5, and
    that of version 12 from release 0.8."""
    flags = "--softening", 0.3, "--physics-version", version
    assert evolve(f"merger:n=2.1e5,seed={seed}", steps, *flags).digests[-1] == digest


@pytest.mark.parametrize("target", ["avx512", "avx2", "portable"])
def test_every_simd_target(target, evolve):
    assert results(evolve(MODEL, STEPS, env={"DRIFTWELL_SIMD": target})) == results(evolve(MODEL, STEPS))


@pytest.mark.parametrize("make, count, steps", [
    (workloads.hotspot, 10_000, STEPS),
    (workloads.half_coincident, 20_000, 3),
    (workloads.masses_over_decades, 150_000, 1),
])
def test_shuffled_input(make, count, steps, rng, evolve):
    workload = make(rng, count)
    shuffled = dataclasses.replace(workload, snapshot=workload.snapshot[rng.permutation(count)])
    assert results(evolve(shuffled, steps)) == results(evolve(workload, steps))


@pytest.mark.parametrize("make", [workloads.merger, workloads.far_from_the_origin, workloads.outliers])
def test_export_and_restart(make, rng, evolve):
    workload = make(rng, 5000)
    whole, first_part = evolve(workload, STEPS), evolve(workload, 20)
    rest = evolve(first_part.path, STEPS - 20, *workload.flags())
    assert rest.digests == whole.digests[20:]
    assert rest.lines[-1]["time"] == pytest.approx(whole.lines[-1]["time"])


def test_a_hundred_steps_forward_and_back(evolve):
    there = evolve("merger:n=10000", 100, "--dt", 0.002)
    assert evolve(there.path, 100, "--dt", -0.002).digests == there.digests[::-1]


def test_a_run_with_coarser_kicks_goes_back_too(evolve):
    there = evolve("merger:n=2e5", 2, "--dt", 0.002)
    assert evolve(there.path, 2, "--dt", -0.002).digests == there.digests[::-1]


def move_one(file):
    file["PartType1/Coordinates"][5, 0] += 1e5


def speed_up(file):
    file["PartType1/Velocities"][:] *= 1e9


def double_masses(file):
    file["PartType1/Masses"][:] *= 2


def drop_one(file):
    for field in "Coordinates", "Velocities", "Masses", "ParticleIDs":
        file["PartType1"][field] = file["PartType1"].pop(field)[1:]
    for name in "NumPart_ThisFile", "NumPart_Total":
        file["Header"].attrs[name] = file["Header"].attrs[name] - np.eye(6, dtype=int)[1]


@pytest.mark.parametrize("edit", [move_one, speed_up, double_masses, drop_one])
def test_an_edited_export_is_taken_as_it_reads(edit, rng, evolve, tmp_path):
    workload = workloads.far_from_the_origin(rng, 500)
    export = evolve(workload, 2)
    with h5py.File(export.path, "r+") as file:
        assert "GridResiduals" in file["PartType1"]
        edit(file)
    edited = evolve(export.path, 1)
    assert "edited" in edited.stderr
    plain = write_hdf5(tmp_path / "plain.hdf5", export.snapshot())
    assert edited.digests == evolve(plain, 1, *workload.flags()).digests
