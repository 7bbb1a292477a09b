"""The force meets the accuracy also where the pulls are many millions of times their sum."""

import numpy as np

from support import direct
from support.known_issue import known_issue
from support.program import driftwell
from support.snapshots import read_hdf5, write_hdf5
from support.workloads import tracers_in_an_even_shell


def test_tracers_inside_an_evenly_spaced_shell_too_large_for_a_direct_sum(tmp_path):
    workload = tracers_in_an_even_shell(np.random.default_rng(5), 300_000)
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(),
              "--steps", 0, "--forces", "--threads", 1, "--out", tmp_path / "out.hdf5")
    snapshot = read_hdf5(tmp_path / "out.hdf5")
    with known_issue("forces-below-the-rounding"):
        assert np.median(direct.errors(snapshot, workload, np.flatnonzero(snapshot.type == 2)[:100])[0]) <= 1e-3
