"""A step's kicks meet the accuracy in a clump far smaller than its softening. See journal/bug-clumps-on-the-position-grid.md."""

import numpy as np
import pytest

from support import direct
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, blob

ACCURACY = 1e-5


@pytest.mark.parametrize("scale, mass, centres", [(1e-9, 1e-4, [0]), (1e-5, 0.1, [0, 10])], ids=["one", "two"])
def test_the_kicks_in_a_tiny_clump(scale, mass, centres, tmp_path):
    clump = blob(np.random.default_rng(1), 3000, scale=scale).position
    workload = Workload(Snapshot.of(np.concatenate([clump + [x, 0, 0] for x in centres]), 0, mass / len(clump)))
    start, end = tmp_path / "start.hdf5", tmp_path / "end.hdf5"
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(),
              "--accuracy", ACCURACY, "--steps", 0, "--threads", 1, "--out", start)
    driftwell("evolve", "--ic", start, "--steps", 1, "--threads", 1, "--out", end)

    # The particles start at rest, so the step takes its forces at exactly the positions of the first export.
    rows = np.arange(0, len(workload.snapshot), 6)
    kick = direct.field(read_hdf5(start), workload, rows)[0] * workload.dt
    errors = np.linalg.norm(read_hdf5(end).velocity[rows] - kick, axis=1) / np.linalg.norm(kick, axis=1)
    assert np.all(np.percentile(errors, direct.PERCENTILES) <= ACCURACY * np.array([1, 5, 20]))
