"""A step's kicks meet the accuracy in a clump far smaller than its softening.

See journal/bugs/closed/clumps-on-the-position-grid.md."""

import numpy as np
import pytest

from support import direct
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, blob

ACCURACY = 1e-5
WARNING = "may miss --accuracy"
CLUMPS = pytest.mark.parametrize("scale, mass, centres", [(1e-9, 1e-4, [0]), (1e-5, 0.1, [0, 10])], ids=["one", "two"])


def first_step(scale, mass, centres, folder, *flags):
    """Whether its kicks meet the accuracy, and whether it warns."""
    clump = blob(np.random.default_rng(1), 3000, scale=scale).position
    workload = Workload(Snapshot.of(np.concatenate([clump + [x, 0, 0] for x in centres]), 0, mass / len(clump)))
    start, end = folder / "start.hdf5", folder / "end.hdf5"
    driftwell("evolve", "--ic", write_hdf5(folder / "in.hdf5", workload.snapshot), *workload.flags(), *flags,
              "--accuracy", ACCURACY, "--steps", 0, "--threads", 1, "--out", start)
    done = driftwell("evolve", "--ic", start, "--steps", 1, "--threads", 1, "--out", end)

    # The particles start at rest, so the step takes its forces at exactly the positions of the first export.
    rows = np.arange(0, len(workload.snapshot), 6)
    kick = direct.field(read_hdf5(start), workload, rows)[0] * workload.dt
    errors = np.linalg.norm(read_hdf5(end).velocity[rows] - kick, axis=1) / np.linalg.norm(kick, axis=1)
    return np.all(np.percentile(errors, direct.PERCENTILES) <= ACCURACY * np.array([1, 5, 20])), WARNING in done.stderr


@CLUMPS
def test_the_kicks_in_a_tiny_clump(scale, mass, centres, tmp_path):
    assert first_step(scale, mass, centres, tmp_path) == (True, False)


@CLUMPS
def test_an_older_version_warns_that_it_misses(scale, mass, centres, tmp_path):
    assert first_step(scale, mass, centres, tmp_path, "--physics-version", 8) == (False, True)
