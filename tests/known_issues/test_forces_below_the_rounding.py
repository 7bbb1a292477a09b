"""The force meets the accuracy also where the pulls are many millions of times their sum."""

import numpy as np

from support import direct
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, on_spheres, tracers_in_an_even_shell


def test_tracers_inside_an_evenly_spaced_shell_of_unequal_masses(tmp_path):
    workload = tracers_in_an_even_shell(np.random.default_rng(5), 20_000)
    workload.snapshot.mass[2000:] *= 1 + 1e-5 * np.random.default_rng(1).random(20_000)
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--accuracy", 1e-5,
              "--steps", 0, "--forces", "--threads", 1, "--out", tmp_path / "out.hdf5")
    snapshot = read_hdf5(tmp_path / "out.hdf5")
    assert np.median(direct.errors(snapshot, workload, np.flatnonzero(snapshot.type == 2)[:100])[0]) <= 1e-5


def test_the_inner_edge_of_a_thin_random_shell(tmp_path):
    rng, count = np.random.default_rng(7), 300_000
    position = on_spheres(rng, np.cbrt(rng.uniform(16**3, 20**3, count)))
    workload = Workload(Snapshot.of(position, np.zeros((count, 3)), np.full(count, 100 / count), np.full(count, 1)), 0.3)
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--steps", 0,
              "--forces", "--threads", 1, "--out", tmp_path / "out.hdf5")
    snapshot = read_hdf5(tmp_path / "out.hdf5")
    innermost = np.argsort(np.linalg.norm(snapshot.position, axis=1))[:count // 100:3]
    assert np.percentile(direct.errors(snapshot, workload, innermost)[0], 99) <= 1e-2
