"""The centres of `bound`, `groups` and `centres` lie in a nucleus, wherever the heaviest particles are."""

import numpy as np
import pytest

import driftwell as client
from support.snapshots import Snapshot, write_hdf5
from support.workloads import Workload, blob, on_spheres, three_holes

G, SOFTENING = Workload.G, 0.02


@pytest.fixture
def run_of(start_pool, tmp_path):
    def start(world):
        pool = start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", world), "--G", G, "--softening", SOFTENING,
                          "--dt", 1e-7, "--steps", 0, "--stay")
        return client.connect(pool.servers[0].url, pool.token, progress=False)

    return start


def plummer(rng, count, mass, scale, held_by=None, type=1):
    """Its speeds are those of a sphere of the mass `held_by`."""
    radii = scale / np.sqrt(rng.uniform(0, 0.97, count) ** (-2 / 3) - 1)
    shares = rng.uniform(0, 1, 20 * count)
    shares = shares[rng.uniform(0, 0.1, 20 * count) < shares**2 * (1 - shares**2) ** 3.5][:count]
    speeds = shares * np.sqrt(2 * G * (held_by or mass) / np.hypot(radii, scale))
    return Snapshot.of(on_spheres(rng, radii), on_spheres(rng, speeds), mass / count, type)


def point(mass, x, vy):
    return Snapshot.of([(x, 0, 0)], (0, vy, 0), mass, 5)


def tracers(rng, mass, inner, outer, x=0, vy=0):
    """A massless disc on circular orbits about that mass."""
    radii, angles = rng.uniform(inner, outer, (3000, 1)), rng.uniform(0, 2 * np.pi, 3000)
    out, along = (np.c_[np.cos(a), np.sin(a), 0 * a] for a in (angles, angles + np.pi / 2))
    return Snapshot.of(out * radii + (x, 0, 0), along * np.sqrt(G * mass / radii) + (0, vy, 0), 0, 2)


@pytest.mark.parametrize("mass", [0.5, 1])
def test_bound_of_two_points_with_discs_is_at_one_of_them(run_of, mass):
    rng = np.random.default_rng(1)
    found = run_of(tracers(rng, 1, 1, 5) + point(1, 0, 0) + tracers(rng, mass, 1, 4, 30, 40)
                   + point(mass, 30, 40)).bound()
    side = found.centre[0] > 15
    assert found.centre == pytest.approx([30 * side, 0, 0], abs=SOFTENING)
    assert found.velocity == pytest.approx([0, 40 * side, 0], abs=1)


def test_bound_of_a_close_pair_in_a_ring_is_at_its_centre_of_mass(run_of):
    found = run_of(tracers(np.random.default_rng(1), 2, 10, 10.1) + point(1, 0.2, 232) + point(1, -0.2, -232)).bound()
    assert found.centre == pytest.approx([0, 0, 0], abs=SOFTENING)
    assert found.velocity == pytest.approx([0, 0, 0], abs=1)


@pytest.mark.parametrize("mass, x, vy", [(1.5, 40, 35), (1.2, 6, 80)])
def test_a_galaxy_keeps_its_centre_beside_a_heavier_point(run_of, mass, x, vy):
    run = run_of(plummer(np.random.default_rng(2), 8000, 1, 1) + point(mass, x, vy))
    assert np.linalg.norm(run.bound().centre) < 0.3
    assert np.linalg.norm(run.groups().centres, axis=1).min() < 0.3


def test_a_slight_cluster_does_not_take_the_centre_from_the_point_that_it_orbits(run_of):
    cluster = plummer(np.random.default_rng(3), 6000, 1e-4, 0.02)
    cluster.position += (8, 0, 0)
    cluster.velocity += (0, 230, 0)
    assert run_of(cluster + point(10, 0, 0)).bound().centre == pytest.approx([0, 0, 0], abs=SOFTENING)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_bound_of_a_fine_galaxy_and_a_coarse_one_is_at_one_of_them(run_of, seed):
    rng = np.random.default_rng(seed)
    coarse = plummer(rng, 110, 0.8, 0.5, type=2)
    coarse.position += (10, 0, 0)
    coarse.velocity += (0, 70, 0)
    centre = run_of(plummer(rng, 10_000, 1, 1) + coarse).bound().centre
    assert centre == pytest.approx([10 * (centre[0] > 5), 0, 0], abs=0.3)


def test_centres_puts_a_lone_point_where_it_is(run_of):
    centres = run_of(plummer(np.random.default_rng(2), 8000, 1, 1) + point(1.5, 40, 35)).centres().centres
    galaxy, body = sorted(centres.tolist())
    assert np.linalg.norm(galaxy) < 0.3
    assert body == pytest.approx([40, 0, 0], abs=SOFTENING / 2)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_fine_stars_give_the_velocity_of_their_coarse_halo(run_of, seed):
    rng = np.random.default_rng(seed)
    run = run_of(plummer(rng, 5000, 10, 10) + plummer(rng, 10_000, 0.02, 2, held_by=0.3, type=2))
    assert np.linalg.norm(run.bound().velocity) < 4
    assert np.linalg.norm(run.groups().velocities[0]) < 4


@pytest.mark.parametrize("count, places", [(8000, [40]), (8000, [40, 44]), (100_000, [-300, 12, 40])])
def test_centres_lists_light_bodies_outside_a_galaxy(run_of, count, places):
    world = sum((point(0.05, x, 0) for x in places), blob(np.random.default_rng(2), count, 1, 1))
    centres = run_of(world).centres(count=16).centres
    in_galaxy = np.linalg.norm(centres, axis=1) < 0.3
    assert in_galaxy.sum() == 1
    np.testing.assert_allclose(sorted(centres[~in_galaxy].tolist()), [(x, 0, 0) for x in places], atol=0.01)


@pytest.mark.parametrize("mass", [0.1, 1])
def test_centres_lists_both_of_two_points_with_discs(run_of, mass):
    rng = np.random.default_rng(1)
    found = run_of(tracers(rng, 1, 1, 5) + point(1, 0, 0) + tracers(rng, mass, 1, 4, 30, 40)
                   + point(mass, 30, 40)).centres(count=16)
    order = np.argsort(found.centres[:, 0])
    np.testing.assert_allclose(found.centres[order], [(0, 0, 0), (30, 0, 0)], atol=0.01)
    np.testing.assert_allclose(found.velocities[order], [(0, 0, 0), (0, 40, 0)], atol=0.01)


@pytest.mark.parametrize("count", [1000, 5000, 100_000])
def test_the_heavy_stars_of_a_cluster_are_no_centres(run_of, count):
    rng = np.random.default_rng(7)
    cluster = plummer(rng, count, 1, 1)
    salpeter = rng.uniform(1000**-1.35, 1, count) ** (-1 / 1.35)
    cluster.mass = salpeter / salpeter.sum()
    np.testing.assert_allclose(run_of(cluster).centres(count=16).centres, [(0, 0, 0)], atol=0.4)


@pytest.mark.parametrize("radius, mass_of_stars", [(0.5, 0.05), (0.5, 0.3), (1, 0), (2, 0), (5, 0), (10, 0), (10, 0.1)])
def test_close_black_holes_hold_their_stars_together(run_of, radius, mass_of_stars):
    run = run_of(three_holes(np.random.default_rng(1), radius, mass_of_stars))
    assert run.groups().counts == pytest.approx([run.bound().bound_count], rel=0.03)


def test_the_tracers_of_black_holes_on_a_wide_orbit_are_in_groups(run_of):
    run = run_of(three_holes(np.random.default_rng(1), 30, 0))
    assert run.groups().counts.sum() > 0.95 * run.bound().bound_count
