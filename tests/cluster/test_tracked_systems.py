"""Systems are tracked from their sources, and every query gives each the same place and velocity."""

import numpy as np
import pytest

import driftwell as client
from support.snapshots import write_hdf5
from support.spheres import plummer, run_of
from support.workloads import Workload, blob


def connect(pool):
    return client.connect(pool.servers[0].url, pool.token, progress=False)


def serve(start_pool, folder, world, *flags):
    return connect(start_pool("--ic", write_hdf5(folder / "ic.hdf5", world), "--G", Workload.G, "--softening", 0.1,
                              *(flags or ("--dt", 1e-4, "--steps", 0)), "--stay"))


@pytest.mark.parametrize("mass, scale, distance, speed", [(0.2, 0.02, 1, 1.31), (0.2, 0.05, 0, 1.2), (0.02, 0.01, 2, 1),
                                                          (0.7, 0.2, 0.5, 1.6)])
def test_bound_leaves_out_a_passer_in_the_core_of_its_host(start_pool, tmp_path, mass, scale, distance, speed):
    rng = np.random.default_rng(2)
    host, (positions, velocities, masses) = plummer(rng, 3000, 1, 3), plummer(rng, 600, mass, scale)
    passer = positions + (distance, 0, 0), velocities + (speed, 0, 0), masses
    run = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, passer)))
    found, groups = run.bound(members=True), run.groups()
    assert (found.ids > 3000).sum() < 12 and found.mass == pytest.approx(1, abs=0.03)
    assert np.linalg.norm(found.velocity) < 0.03
    assert groups.masses == pytest.approx([1, run.bound(id_range=[3001, 3600]).mass], rel=0.05)
    assert groups.hosts.tolist() == [0, 0]


def test_a_galaxy_at_rest_is_at_rest_in_every_query(start_pool):
    run = connect(start_pool("--ic", "encounter:galaxies=1,n=1e5", "--steps", 0, "--servers", 2, "--stay"))
    peak, found, groups, frame = run.centres(count=1), run.bound(), run.groups(), run.frame(8, types=[1, 2, 3])
    rows = [run.series("sums", 0, 0, follow=followed) for followed in ({"galaxy": 1}, {"group": 1})]
    places = [peak.centres[0], found.centre, groups.centres[0], frame["centre"],
              *(row.followed_centre[0] for row in rows)]
    velocities = [peak.velocities[0], found.velocity, groups.velocities[0], frame["velocity"],
                  *(row.followed_velocity[0] for row in rows)]
    assert np.linalg.norm(velocities, axis=1).max() < 1
    assert np.linalg.norm(places, axis=1).max() < run.status()["run"]["softening"][3] / 2


def test_the_velocity_is_that_of_the_nucleus_if_its_halo_drifts(start_pool, tmp_path):
    rng = np.random.default_rng(1)
    world = blob(rng, 30_000, 100, 10)
    world.velocity[np.linalg.norm(world.position, axis=1) > 25] += (60, 0, 0)
    run = serve(start_pool, tmp_path, world)
    assert np.linalg.norm(world.velocity.mean(axis=0)) > 10
    velocities = [run.centres().velocities[0], run.bound().velocity, run.groups().velocities[0]]
    assert np.linalg.norm(velocities, axis=1).max() < 7


def test_a_diffuse_galaxy_deep_in_another_is_a_group_and_a_centre(start_pool):
    run = connect(start_pool("--ic", "encounter:n=21000,1.n=20000,2.n=1000,2.halo_mass=2,2.halo_scale=8,"
                             "2.halo_cutoff=20,2.disc_mass=0,2.bulge_mass=0,2.x=4,2.vy=150", "--steps", 0, "--stay"))
    groups, found = run.groups(), run.centres(count=4)
    assert groups.ids.tolist() == [1, 2] and groups.masses[1] == pytest.approx(run.sums(galaxy=2).mass, rel=0.05)
    assert len(found.centres) == 2
    np.testing.assert_allclose(found.centres[1], groups.centres[1], atol=0.3)
    mean = run.sums(galaxy=2).mean_velocity
    np.testing.assert_allclose([found.velocities[1], groups.velocities[1]], [mean, mean], atol=3)


def test_a_galaxy_that_no_sample_shows_is_tracked(start_pool, tmp_path):
    rng = np.random.default_rng(1)
    small = blob(rng, 60, 0.02, 2, (15, 0, 0))
    small.velocity /= 2
    world = blob(rng, 300_000, 100, 10) + small
    world.id[:] = np.arange(1, len(world) + 1) + (np.where(np.arange(len(world)) < 300_000, 1, 9) << 40)
    run = serve(start_pool, tmp_path, world)
    assert run.groups().counts[1] == run.sums(group=2, galaxy=9).count >= 55


def test_ids_that_only_happen_to_have_high_bits_divide_nothing(start_pool, tmp_path):
    world = blob(np.random.default_rng(1), 4000)
    world.id[np.argsort(world.position[:, 0])] = np.arange(1, len(world) + 1) << 30
    run = serve(start_pool, tmp_path, world)
    assert run.groups().counts == pytest.approx([4000], rel=0.02) and len(run.centres(count=16).centres) == 1


def test_a_system_that_its_first_step_hides_is_found_by_its_ids_or_from_a_later_step(start_pool, tmp_path):
    rng = np.random.default_rng(1)
    satellite = blob(rng, 300, 5, 3.5, (3, 0, 0))
    satellite.velocity += (0, 650, 0)
    world = blob(rng, 6000, 100, 20) + satellite
    run = serve(start_pool, tmp_path, world, "--dt", 0.002, "--substeps", 40, "--steps", 1)
    step, named = run.wait(1), [(6001, 6300)]
    own = step.bound(id_range=named[0])
    for origins in dict(sources=named), dict(since=1):
        groups = step.groups(**origins)
        assert groups.ids.tolist() == [1, 2] and groups.masses[1] == pytest.approx(own.mass, rel=0.05)
        assert step.sums(group=2, **origins).mass == pytest.approx(groups.masses[1])
        row = run.series("sums", 1, 1, follow={"group": 2}, **origins)
        np.testing.assert_array_equal(row.followed_centre[0], groups.centres[1])
    assert step.particles(group=2, sources=named).ids.min() > 6000


def test_bad_sources_are_refused(start_pool):
    run = connect(start_pool("--ic", "plummer:n=200", "--steps", 0, "--stay"))
    for sources, complaint in ([1, 2, 3], "FIRST,LAST"), ([(9, 1)], "FIRST,LAST"), ([(1, 9), (9, 20)], "9 is in two"):
        for query in run.groups, run.bound, run.centres:
            with pytest.raises(client.BadRequest, match=complaint):
                query(sources=sources)
    with pytest.raises(client.BadRequest, match="sources is used here only with group"):
        run.sums(sources=[(1, 9)])
    assert run.groups(sources=[(1000, 2000)]).counts == run.groups().counts
