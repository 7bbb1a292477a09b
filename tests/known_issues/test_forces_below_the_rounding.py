"""The force meets a fine accuracy also where the pulls are thousands of times their sum."""

import numpy as np

from support import direct
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, on_spheres


def test_tracers_inside_an_evenly_spaced_shell(tmp_path):
    rng, rank = np.random.default_rng(5), np.arange(20_000) + 0.5
    height, angle = 1 - 2 * rank / len(rank), np.pi * (1 + 5**0.5) * rank
    shell = 20 * np.column_stack([np.sqrt(1 - height**2) * np.cos(angle), np.sqrt(1 - height**2) * np.sin(angle), height])
    workload = Workload(Snapshot.of(on_spheres(rng, 10 * np.cbrt(rng.random(2000))), 0, 0, 2) + Snapshot.of(shell), 0.1, 1e-5)
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--accuracy", 1e-5,
              "--steps", 0, "--forces", "--threads", 1, "--out", tmp_path / "out.hdf5")
    snapshot = read_hdf5(tmp_path / "out.hdf5")
    assert np.median(direct.errors(snapshot, workload, np.flatnonzero(snapshot.type == 2)[:300])[0]) <= 1e-5
