"""Each system that `bound` keeps together is in the catalogue."""

import numpy as np

import driftwell as client
from support.known_issue import known_issue
from support.snapshots import write_hdf5
from support.workloads import Workload, blob, three_holes


def test_a_satellite_as_wide_as_its_host_is_found(start_pool, tmp_path):
    rng = np.random.default_rng(1)
    world = blob(rng, 10_000, 100, 10) + blob(rng, 500, 5, 7, (7, 0, 0))
    pool = start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", world), *Workload(world).flags(), "--steps", 0, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    assert run.bound(id_range=[10_001, 10_500]).bound_count > 400
    counts = len(run.groups().ids), len(run.centres(count=16).centres)
    with known_issue("wide-satellites-are-missed"):
        assert counts == (2, 2)


def test_the_tracers_of_black_holes_on_a_wide_orbit_are_in_groups(start_pool, tmp_path):
    world = three_holes(np.random.default_rng(1), 30, 0)
    pool = start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", world), *Workload(world, 0.02, 1e-7).flags(),
                      "--steps", 0, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    listed, bound = run.groups().counts.sum(), run.bound().bound_count
    with known_issue("groups-miss-wide-black-holes"):
        assert listed > 0.95 * bound
