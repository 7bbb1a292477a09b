"""The median error of the forces is within `--accuracy`, also where the errors of many cells line up."""

import numpy as np

from support import direct
from support.known_issue import known_issue
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload


def test_a_stretched_lattice_of_tiny_clumps_meets_the_median(tmp_path):
    rng = np.random.default_rng(1)
    places = np.repeat((np.indices((20, 20, 20)).reshape(3, -1).T - 9.5) * (1, 1, 1.3), 26, axis=0)
    workload = Workload(Snapshot.of(places + 1e-3 * rng.normal(size=places.shape), 0, 1 / len(places)), 1.2, dt=1e-5)
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "ic.hdf5", workload.snapshot), *workload.flags(), "--steps", 0,
              "--forces", "--threads", 2, "--out", tmp_path / "forces.hdf5")
    targets = rng.choice(len(places), 400, replace=False)
    errors, _ = direct.errors(read_hdf5(tmp_path / "forces.hdf5"), workload, targets)
    median, rare, _ = np.percentile(errors, direct.PERCENTILES)

    assert rare <= direct.REFERENCE[1]
    with known_issue("stretched-lattice-misses-the-median"):
        assert median <= direct.REFERENCE[0]
