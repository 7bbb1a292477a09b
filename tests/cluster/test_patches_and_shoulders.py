"""A patch of a cold disc is neither a group nor a centre, and a named diffuse satellite deep in its host is both."""

import numpy as np
import pytest

import driftwell as client
from support.snapshots import write_hdf5
from support.workloads import Workload, blob


def connect(pool):
    return client.connect(pool.servers[0].url, pool.token, progress=False)


@pytest.mark.parametrize("seed, steps", [(1, 0), (2, 0), (3, 0), (3, 2)])
def test_a_cold_disc_has_no_satellites(start_pool, seed, steps):
    step = connect(start_pool("--ic", f"galaxy:n=5e4,star_fraction=0.9,seed={seed}", "--substeps", 30,
                              "--accuracy", 0.01, "--steps", steps, "--stay")).wait(steps)
    assert step.groups(since=steps).ids.tolist() == [1]
    assert len(step.centres(count=16).centres) == 1


@pytest.mark.parametrize("host, count, scale, speed", [(50_000, 1000, 3, 400), (50_000, 130, 1.8, 150),
                                                       (300_000, 260, 1.3, 300)])
def test_a_satellite_that_is_only_a_shoulder_is_a_centre(start_pool, tmp_path, host, count, scale, speed):
    rng, place, mass = np.random.default_rng(1), (8, 0, 0), 100 * count / host
    satellite = blob(rng, count, mass, scale, place)
    satellite.velocity += (0, speed, 0)
    world = blob(rng, host, 100, 10) + satellite
    run = connect(start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", world), *Workload(world).flags(), "--steps", 0,
                             "--stay"))
    named = [(host + 1, host + count)]
    assert np.linalg.norm(run.groups(sources=named).centres - place, axis=1).min() < scale / 2
    found = run.centres(count=16, sources=named)
    assert found.resolution_mass < mass and found.resolution_count < count
    distances = np.linalg.norm(found.centres - place, axis=1)
    assert len(distances) == 2 and distances.min() < scale / 2
    assert found.velocities[distances.argmin()] == pytest.approx([0, speed, 0], abs=20)
    assert len(run.centres(count=16, id_range=[1, host]).centres) == 1


def test_a_satellite_as_wide_as_its_host_is_found(start_pool, tmp_path):
    rng, named = np.random.default_rng(1), [(10_001, 10_500)]
    world = blob(rng, 10_000, 100, 10) + blob(rng, 500, 5, 7, (7, 0, 0))
    run = connect(start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", world), *Workload(world).flags(), "--steps", 0,
                             "--stay"))
    own = run.bound(id_range=named[0])
    assert own.bound_count > 400
    assert run.groups(sources=named).masses[1:] == pytest.approx([own.mass])
    assert len(run.centres(count=16, sources=named).centres) == 2


def test_the_middle_of_a_cold_disc_is_no_satellite(start_pool):
    step = connect(start_pool("--ic", "galaxy:n=3e4,star_fraction=0.9,seed=13", "--substeps", 30, "--accuracy", 0.01,
                              "--steps", 2, "--servers", 2, "--stay")).wait(2)
    assert step.groups(since=2, min_count=20).ids.tolist() == [1]
