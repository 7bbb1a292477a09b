"""One 64-bit velocity grid cannot hold both the speeds in a galaxy and the kicks of particles a million radii away."""

import numpy as np

from support import direct, workloads
from support.program import driftwell
from support.snapshots import read_hdf5, write_hdf5


def test_far_outliers_get_accurate_kicks_or_are_refused(tmp_path):
    workload = workloads.outliers(np.random.default_rng(20), 20_000)
    done = driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--steps", 0,
                     "--forces", "--threads", 1, "--out", tmp_path / "out.hdf5", check=False)
    assert done.returncode == 2 or not direct.misses(direct.report(read_hdf5(tmp_path / "out.hdf5"), workload, 1000))
