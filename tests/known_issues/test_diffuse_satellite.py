"""A satellite that is no denser than its host's centre is only a shoulder on the host's density."""

import numpy as np

import driftwell as client
from support.known_issue import known_issue
from support.snapshots import write_hdf5
from support.workloads import Workload, blob


def test_centres_lists_a_diffuse_satellite_near_its_hosts_centre(start_pool, tmp_path):
    rng, place = np.random.default_rng(1), (8, 0, 0)
    satellite = blob(rng, 1000, 2, 3, place)
    satellite.velocity += (0, 400, 0)
    world = blob(rng, 50_000, 100, 10) + satellite
    pool = start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", world), *Workload(world).flags(), "--steps", 0, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    assert np.linalg.norm(run.groups().centres - place, axis=1).min() < 1.5
    found = run.centres(count=16)
    assert found.resolution_mass < 2 and found.resolution_count < 1000
    with known_issue("centres-miss-a-diffuse-satellite"):
        assert np.linalg.norm(found.centres - place, axis=1).min() < 1.5
