"""Satellites that are no peak of density, or too small, should be found without their IDs, and discs told apart."""

import numpy as np
import pytest

import driftwell as client
from support.known_issue import known_issue
from support.snapshots import write_hdf5
from support.spheres import run_of, tilted_discs
from support.workloads import Workload, blob


def step_of(start_pool, folder, world):
    pool = start_pool("--ic", write_hdf5(folder / "ic.hdf5", world), *Workload(world).flags(), "--steps", 0, "--stay")
    return client.connect(pool.servers[0].url, pool.token, progress=False).wait(0)


@pytest.mark.parametrize("host, count, scale, speed", [(50_000, 1000, 3, 400), (50_000, 130, 1.8, 150),
                                                       (300_000, 260, 1.3, 300)])
def test_a_satellite_that_is_only_a_shoulder_is_a_centre(start_pool, tmp_path, host, count, scale, speed):
    rng, place, mass = np.random.default_rng(1), (8, 0, 0), 100 * count / host
    satellite = blob(rng, count, mass, scale, place)
    satellite.velocity += (0, speed, 0)
    step = step_of(start_pool, tmp_path, blob(rng, host, 100, 10) + satellite)
    groups, found = step.groups(), step.centres(count=16)
    assert found.resolution_mass < mass and found.resolution_count < count
    distances = np.linalg.norm(found.centres - place, axis=1)
    with known_issue("satellites-without-a-peak"):
        assert np.linalg.norm(groups.centres - place, axis=1).min() < scale / 2, "groups misses it"
        assert len(distances) == 2 and distances.min() < scale / 2, "centres misses it"
        assert found.velocities[distances.argmin()] == pytest.approx([0, speed, 0], abs=20)


def test_a_swarm_of_small_clumps_that_escape_is_no_part_of_a_system(start_pool, tmp_path):
    rng = np.random.default_rng(2)

    def body(count, mass, radius, x=0, speed=0):
        made = blob(rng, count, mass, radius, [x, 0, 0])
        made.velocity += [0, speed, 0] - made.velocity.mean(axis=0)
        return made

    def skip(*counts):
        for count in counts:
            blob(rng, count)

    # These are the draws of test_a_slow_neighbour_belongs_to_a_system_only_if_it_cannot_escape, which names the clumps.
    skip(600, 1500, 900, 900, 2400, 2400)
    swarm = sum((body(15, 0.01, 0.01, 100 * k, 35 * (-1)**k) for k in range(4, 24)), body(15, 0.01, 0.01, 300, 35))
    skip(600, 3000, 3000, 3000, 3000)
    found = step_of(start_pool, tmp_path, body(3000, 1, 1) + swarm).bound()
    with known_issue("satellites-without-a-peak"):
        assert found.mass == pytest.approx(1, rel=0.04)


@pytest.mark.parametrize("seed", [106, 127])
def test_two_discs_that_overlap_have_their_masses(start_pool, tmp_path, seed):
    groups = run_of(start_pool, tmp_path, *tilted_discs(np.random.default_rng(seed))).groups()
    with known_issue("overlapping-systems-without-labels"):
        assert groups.masses == pytest.approx([1, 0.5], rel=0.1)
