"""The force meets the accuracy also where the pulls are over 50 times their sum."""

import numpy as np
import pytest

from support import direct
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, on_spheres


@pytest.mark.parametrize("mass, accuracy", [(0.003, 3e-4), (0, 1e-3), (0, 1e-5)])
def test_light_particles_inside_a_shell(mass, accuracy, tmp_path):
    rng = np.random.default_rng(5)
    inside = Snapshot.of(on_spheres(rng, 10 * np.cbrt(rng.random(30_000))), 0, mass, 2)
    workload = Workload(inside + Snapshot.of(on_spheres(rng, np.full(20_000, 20.0))), 0.1, 1e-5)
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--accuracy", accuracy,
              "--steps", 0, "--forces", "--threads", 1, "--out", tmp_path / "out.hdf5")
    errors = direct.errors(read_hdf5(tmp_path / "out.hdf5"), workload, rng.permutation(50_000)[:1000])[0]
    assert np.median(errors) <= accuracy and np.percentile(errors, 99) <= 5 * accuracy
