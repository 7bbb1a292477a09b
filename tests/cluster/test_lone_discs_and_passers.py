"""A lone disc is one group, and a host's centre is its own."""

import numpy as np
import pytest

from support.spheres import disc_with, host_with, kuzmin_disc, plummer, run_of, tilted_discs


@pytest.mark.parametrize("seed", range(10))
def test_a_lone_disc_is_one_group(start_pool, tmp_path, seed):
    run = run_of(start_pool, tmp_path, *kuzmin_disc(np.random.default_rng(seed), 4000))
    assert run.groups().counts == pytest.approx([run.bound().bound_count], rel=0.05)


def test_two_discs_that_spin_as_they_orbit_are_two_groups(start_pool, tmp_path):
    rng = np.random.default_rng(1)
    first, (positions, velocities, masses) = kuzmin_disc(rng, 4000), kuzmin_disc(rng, 3200)
    second = positions + (3, 0, 0), velocities * 0.8**0.5 + (0, 0.9, 0), masses * 0.8
    run = run_of(start_pool, tmp_path, *map(np.concatenate, zip(first, second)))
    for groups in run.groups(), run.groups(sources=[(1, 4000)]):
        assert groups.centres[:, 0] == pytest.approx([0, 3], abs=0.2)
        assert groups.masses == pytest.approx([1, 0.8], rel=0.2)


@pytest.mark.parametrize("seed", range(5))
def test_a_compact_satellite_at_rest_does_not_take_its_host(start_pool, tmp_path, seed):
    rng = np.random.default_rng(seed)
    host, (positions, velocities, masses) = plummer(rng, 3000, 1, 3), plummer(rng, 1000, 0.3, 0.1)
    satellite = positions + (4, 0, 0), velocities, masses
    run = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, satellite)))
    assert run.groups(sources=[(3001, 4000)]).masses == pytest.approx([1, 0.3], rel=0.05)
    assert run.groups().masses == pytest.approx([1, 0.3], rel=0.05)


@pytest.mark.parametrize("seed", range(5))
def test_a_host_does_not_slide_onto_its_compact_satellite(start_pool, tmp_path, seed):
    rng = np.random.default_rng(seed)
    run = run_of(start_pool, tmp_path, *host_with(rng, 600, 0.15, 0.1, 2.5))
    assert run.groups(sources=[(4001, 4600)]).masses == pytest.approx([1, 0.15], rel=0.05)
    assert run.groups().masses == pytest.approx([1, 0.15], rel=0.05)


def test_a_passer_does_not_move_its_hosts_centre(start_pool, tmp_path):
    rng = np.random.default_rng(2)
    host, (positions, velocities, masses) = plummer(rng, 3000, 1, 3), plummer(rng, 1000, 0.3, 0.1)
    passer = positions + (2, 0, 0), velocities + (0, 1.55, 0), masses
    run = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, passer)))
    found, alone = run.bound(), run.bound(id_range=[1, 3000])
    assert found.bound_count < 3150
    assert found.centre == pytest.approx(alone.centre, abs=0.1)
    assert found.velocity == pytest.approx(alone.velocity, abs=0.02)


@pytest.mark.parametrize("escape_speeds, mass", [(0.8, 1.3), (1.3, 1), (1.65, 1)])
def test_a_compact_satellite_is_part_of_its_host_only_below_the_escape_speed(start_pool, tmp_path, escape_speeds, mass):
    rng = np.random.default_rng(1)
    host, (positions, velocities, masses) = plummer(rng, 3000, 1, 3), plummer(rng, 900, 0.3, 0.1)
    speed = escape_speeds * np.sqrt(2 * 1.3 / np.hypot(3, 3))
    satellite = positions + (3, 0, 0), velocities + (0, speed, 0), masses
    run = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, satellite)))
    assert run.bound().mass == pytest.approx(mass, rel=0.02)


@pytest.mark.parametrize("seed, mass, scale, distance", [(0, 0.3, 0.35, 3), (0, 0.15, 0.1, 1), (1, 0.2, 0.3, 4)])
def test_a_cored_host_and_its_heavy_satellite_are_two_groups(start_pool, tmp_path, seed, mass, scale, distance):
    scene = host_with(np.random.default_rng(seed), int(4000 * mass), mass, scale, distance)
    run = run_of(start_pool, tmp_path, *scene)
    assert run.groups(sources=[(1, 4000)]).masses == pytest.approx([1, mass], rel=0.05)
    assert run.groups().masses == pytest.approx([1, mass], rel=0.05)


@pytest.mark.parametrize("scale, distance", [(0.1, 2), (0.2, 4)])
def test_a_satellite_in_a_disc_gets_nothing_that_the_tide_would_take(start_pool, tmp_path, scale, distance):
    run = run_of(start_pool, tmp_path, *disc_with(np.random.default_rng(0), 180, scale, distance))
    named, found = run.particles(group=2, sources=[(6001, 6180)]), run.particles(group=2)
    assert named.ids.min() > 6000 and len(named.ids) > 160
    assert found.masses.sum() == pytest.approx(named.masses.sum(), rel=0.2)
    assert np.linalg.norm(found.coordinates - (distance, 0, 0), axis=1).max() < distance / 2
    assert run.groups().masses.sum() == pytest.approx(1.03, rel=0.02)


def test_a_satellite_takes_little_of_the_disc_about_it(start_pool, tmp_path):
    run = run_of(start_pool, tmp_path, *disc_with(np.random.default_rng(0), 180, 0.05, 1))
    own, (_, listed) = run.bound(id_range=[6001, 6180]).mass, run.groups().masses
    assert listed == pytest.approx(own, rel=0.2)


@pytest.mark.parametrize("seed", [2, 3, 4])
def test_the_place_between_two_discs_is_no_host(start_pool, tmp_path, seed):
    rng = np.random.default_rng(seed)
    first, (positions, velocities, masses) = kuzmin_disc(rng, 4000), kuzmin_disc(rng, 3200)
    second = positions + (3, 0, 0), velocities * 0.8**0.5 + (0, 0.9, 0), masses * 0.8
    groups = run_of(start_pool, tmp_path, *map(np.concatenate, zip(first, second))).groups()
    assert groups.masses == pytest.approx([1, 0.8], rel=0.1)


def test_a_flat_core_between_two_compact_satellites_is_their_host(start_pool, tmp_path):
    rng = np.random.default_rng(1)
    host, first, second = plummer(rng, 4000, 1, 3), plummer(rng, 800, 0.2, 0.15), plummer(rng, 600, 0.15, 0.15)
    first = first[0] + (-1, 3, 0), first[1] + (-0.3, 0, 0), first[2]
    second = second[0] + (2.5, 0, 0), second[1] + (0, 0.3, 0), second[2]
    groups = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, first, second))).groups()
    assert groups.masses == pytest.approx([1, 0.2, 0.15], rel=0.05)


@pytest.mark.parametrize("seed", [20, 27, 53])
def test_a_tilted_disc_that_is_hardly_a_peak_has_its_mass(start_pool, tmp_path, seed):
    rng = np.random.default_rng(seed)
    first, (positions, velocities, masses) = kuzmin_disc(rng, 4000), kuzmin_disc(rng, 2000)
    second = positions[:, [0, 2, 1]] + (2.5, 0, 0), velocities[:, [0, 2, 1]] * 0.5**0.5 + (0, 0.7, 0), masses / 2
    groups = run_of(start_pool, tmp_path, *map(np.concatenate, zip(first, second))).groups()
    assert groups.masses == pytest.approx([1, 0.5], rel=0.15)


@pytest.mark.parametrize("seed", [101, 105])
def test_a_discs_rotation_does_not_excuse_the_drift_toward_its_neighbour(start_pool, tmp_path, seed):
    """The pair's centre of mass moves at 0.23."""
    found = run_of(start_pool, tmp_path, *tilted_discs(np.random.default_rng(seed))).centres(count=1)
    assert np.linalg.norm(found.centres[0]) < 0.2 and np.linalg.norm(found.velocities[0]) < 0.1
