"""`centres` lists a point mass that lies far outside a galaxy."""

import numpy as np

import driftwell as client
from support.known_issue import known_issue
from support.snapshots import Snapshot, write_hdf5
from support.workloads import Workload, blob


def test_centres_lists_a_light_body_outside_a_galaxy(start_pool, tmp_path):
    world = blob(np.random.default_rng(2), 8000, 1, 1) + Snapshot.of([(40, 0, 0)], 0, 0.05, 5)
    pool = start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", world), "--G", Workload.G, "--softening", 0.02,
                      "--dt", 1e-7, "--steps", 0, "--stay")
    centres = client.connect(pool.servers[0].url, pool.token, progress=False).centres().centres
    with known_issue("centres-miss-a-lone-body"):
        assert np.linalg.norm(centres - (40, 0, 0), axis=1).min() < 0.01
