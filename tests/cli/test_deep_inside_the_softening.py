"""Systems that lie far inside their softening length get the right kicks, and older physics versions warn if they do not."""

import numpy as np
import pytest

from support import direct
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, blob, on_spheres


def check_first_step(workload, accuracy, version, folder):
    start, end = folder / "start.hdf5", folder / "end.hdf5"
    driftwell("evolve", "--ic", write_hdf5(folder / "in.hdf5", workload.snapshot), *workload.flags(), "--accuracy", accuracy,
              "--physics-version", version, "--steps", 0, "--threads", 1, "--out", start)
    warns = "may miss --accuracy" in driftwell("evolve", "--ic", start, "--steps", 1, "--threads", 1, "--out", end).stderr
    kick = direct.field(read_hdf5(start), workload, np.arange(len(workload.snapshot)))[0] * workload.dt
    errors = np.linalg.norm(read_hdf5(end).velocity - kick, axis=1) / np.linalg.norm(kick, axis=1)
    is_accurate = np.all(np.percentile(errors, direct.PERCENTILES) <= accuracy * np.array([1, 5, 20]))
    assert (is_accurate and not warns) if version >= 9 else (is_accurate or warns)


@pytest.mark.parametrize("version", [8, 9, 10])
@pytest.mark.parametrize("radius, mass, accuracy", [(1e-5, 1e-12, 1e-3), (1e-5, 0, 1e-3), (1e-7, 1e-12, 1e-5)])
def test_a_cluster_at_the_barycentre_of_a_binary(radius, mass, accuracy, version, tmp_path):
    rng = np.random.default_rng(1)
    x = rng.normal(size=3)
    x *= 0.01 / np.linalg.norm(x)
    cluster = Snapshot.of(blob(rng, 1000, scale=radius).position, 0, mass)
    check_first_step(Workload(cluster + Snapshot.of([x, -x], 0, 0.01, 5), 0.05, 1e-5), accuracy, version, tmp_path)


@pytest.mark.parametrize("version", [8, 9, 10])
@pytest.mark.parametrize("radius, mass, softening, dt", [(1e-9, 1e-7, 0.05, 1e-6), (1, 1e-6, 1000, 1e-3), (1, 1e-6, 100, 1e-6)])
def test_a_cold_ball_with_a_short_step(radius, mass, softening, dt, version, tmp_path):
    rng = np.random.default_rng(1)
    ball = Snapshot.of(on_spheres(rng, radius * np.cbrt(rng.random(500))), 0, mass / 500)
    check_first_step(Workload(ball, softening, dt), 1e-3, version, tmp_path)
