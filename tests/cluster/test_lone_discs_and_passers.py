"""A lone disc is one group, and a host's centre is its own."""

import numpy as np
import pytest

from support.spheres import host_with, plummer, run_of


def kuzmin_disc(rng, count):
    radii, angles = np.sqrt((1 - rng.uniform(0, 0.9, count)) ** -2 - 1), rng.uniform(0, 2 * np.pi, count)
    speeds = 0.9 * radii / (1 + radii**2) ** 0.75
    warmth = np.hypot(0.1 * speeds, 0.15 / (1 + radii**2) ** 0.4)
    positions = np.c_[radii * np.cos(angles), radii * np.sin(angles), rng.normal(0, 0.1, count)]
    rotation = np.c_[-speeds * np.sin(angles), speeds * np.cos(angles), np.zeros(count)]
    return positions, rotation + rng.normal(size=(count, 3)) * warmth[:, None], np.full(count, 1 / count)


@pytest.mark.parametrize("seed", range(10))
def test_a_lone_disc_is_one_group(start_pool, tmp_path, seed):
    run = run_of(start_pool, tmp_path, *kuzmin_disc(np.random.default_rng(seed), 4000))
    assert run.groups().counts == pytest.approx([run.bound().bound_count], rel=0.05)


def test_two_discs_that_spin_as_they_orbit_are_two_groups(start_pool, tmp_path):
    rng = np.random.default_rng(1)
    first, (positions, velocities, masses) = kuzmin_disc(rng, 4000), kuzmin_disc(rng, 3200)
    second = positions + (3, 0, 0), velocities * 0.8**0.5 + (0, 0.9, 0), masses * 0.8
    groups = run_of(start_pool, tmp_path, *map(np.concatenate, zip(first, second))).groups()
    assert groups.centres[:, 0] == pytest.approx([0, 3], abs=0.2)
    assert groups.masses == pytest.approx([1, 0.8], rel=0.2)


@pytest.mark.parametrize("seed", range(5))
def test_a_compact_satellite_at_rest_does_not_take_its_host(start_pool, tmp_path, seed):
    rng = np.random.default_rng(seed)
    host, (positions, velocities, masses) = plummer(rng, 3000, 1, 3), plummer(rng, 1000, 0.3, 0.1)
    satellite = positions + (4, 0, 0), velocities, masses
    groups = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, satellite))).groups()
    assert groups.masses == pytest.approx([1, 0.3], rel=0.05)


@pytest.mark.parametrize("seed", range(5))
def test_a_host_does_not_slide_onto_its_compact_satellite(start_pool, tmp_path, seed):
    rng = np.random.default_rng(seed)
    groups = run_of(start_pool, tmp_path, *host_with(rng, 600, 0.15, 0.1, 2.5)).groups()
    assert groups.masses == pytest.approx([1, 0.15], rel=0.05)


def test_a_passer_does_not_move_its_hosts_centre(start_pool, tmp_path):
    rng = np.random.default_rng(2)
    host, (positions, velocities, masses) = plummer(rng, 3000, 1, 3), plummer(rng, 1000, 0.3, 0.1)
    passer = positions + (2, 0, 0), velocities + (0, 1.55, 0), masses
    run = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, passer)))
    found, alone = run.bound(), run.bound(id_range=[1, 3000])
    assert found.bound_count < 3150
    assert found.centre == pytest.approx(alone.centre, abs=0.1)
    assert found.velocity == pytest.approx(alone.velocity, abs=0.02)
