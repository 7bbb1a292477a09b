"""What one step says of a system should agree with what the run goes on to do."""

import numpy as np
import pytest

import driftwell as client
from cluster.test_merged_groups import run_of_three_spheres
from cluster.test_satellites_that_cross_a_core import run_of, sphere
from support import program
from support.known_issue import known_issue
from support.snapshots import read_hdf5, write_hdf5
from support.workloads import Workload


def test_a_group_that_has_merged_stays_merged(start_pool, tmp_path):
    """P280."""
    run = run_of_three_spheres(start_pool, tmp_path, 15, 34)
    listed = [2 in run.wait(step).groups(min_count=1).ids for step in range(29, 35)]
    assert listed[0]
    with known_issue("groups-come-back"):
        assert listed == sorted(listed, reverse=True)


def test_a_group_that_has_dissolved_stays_dissolved(start_pool, tmp_path):
    """P280. The orbits are chaotic, so the physics version is fixed."""
    rng = np.random.default_rng(106)
    host, mass = sphere(rng, 2000, 1, 1), rng.uniform(0.1, 1)
    other = sphere(rng, 800, mass, mass**0.4 * rng.uniform(0.4, 1.3), 5, (0, rng.uniform(0.1, 0.35), 0))
    run = run_of(start_pool, tmp_path, [host, other], True, "--softening", 0.04, "--dt", 0.025, "--substeps", 40,
                 "--steps", 16, "--keep-every", 1, "--physics-version", 11)
    listed = [2 in run.wait(step).groups(min_count=1).ids for step in range(12, 17)]
    assert listed[0]
    with known_issue("groups-come-back"):
        assert listed == sorted(listed, reverse=True)


def test_two_galaxies_that_part_for_good_are_no_one_system(start_pool, tmp_path):
    """P287. They begin at their pericentre, at 1.1 times the speed of escape."""
    rng = np.random.default_rng(1)
    first, second = sphere(rng, 1500, 1, 1), sphere(rng, 1500, 1, 1, 2)
    depth = np.mean(1 / np.hypot(np.linalg.norm(first.position[:, None] - second.position, axis=2), 0.05))
    second.velocity += (0, 1.1 * np.sqrt(4 * depth), 0)
    run = run_of(start_pool, tmp_path, [first, second], True, "--softening", 0.05, "--dt", 0.04, "--substeps", 750,
                 "--accuracy", 0.01, "--steps", 1)
    end = run.wait(1).particles()
    apart, speed = (np.linalg.norm(np.median(column[1500:], axis=0) - np.median(column[:1500], axis=0))
                    for column in (end.coordinates, end.velocities))
    assert speed**2 > 4 / apart, "they escape from each other"
    mass = run.at(0).bound().mass
    with known_issue("remnants-have-no-exact-mass"):
        assert mass == pytest.approx(1, rel=0.1)


def test_a_followed_bar_turns_at_its_speed_in_each_interval(start_pool):
    pool = start_pool("--ic", "encounter:galaxies=1,n=2e4,1.halo_mass=30,1.bulge_mass=0.3,x=40,vy=100", "--dt", 0.001,
                      "--substeps", 2, "--accuracy", 0.01, "--steps", 256, "--servers", 2, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    bars = run.series("pattern_speed", first=244, last=256, follow={"galaxy": 1}, types=[2], rmax=5)
    assert bars.amplitude.min() > 0.1
    turning = np.diff(bars.angle) % np.pi / np.diff(bars.times)
    with known_issue("followed-bars-jitter"):
        assert (bars.pattern_speed[1:] + bars.pattern_speed[:-1]) / 2 == pytest.approx(turning, rel=0.02)


def test_a_resting_galaxy_whose_nucleus_sloshes_is_at_rest(start_pool, tmp_path):
    """What lies within 2 kpc moves at 25 km/s, and what lies from there to 8 kpc has the opposite momentum."""
    model = "galaxy:n=1.2e5,halo_mass=30,bulge_mass=0.3,star_fraction=0.5"
    program.driftwell("evolve", "--ic", model, "--steps", 0, "--out", tmp_path / "model.hdf5")
    galaxy = read_hdf5(tmp_path / "model.hdf5")
    radii = np.linalg.norm(galaxy.position, axis=1)
    inner, outer = radii < 2, (radii >= 2) & (radii < 8)
    galaxy.velocity[inner, 0] += 25
    galaxy.velocity[outer, 0] -= 25 * galaxy.mass[inner].sum() / galaxy.mass[outer].sum()
    pool = start_pool("--ic", write_hdf5(tmp_path / "ic.hdf5", galaxy), *Workload(galaxy, 0.1).flags(), "--steps", 0,
                      "--stay")
    step = client.connect(pool.servers[0].url, pool.token, progress=False).wait(0)
    assert np.linalg.norm(step.sums().mean_velocity) < 0.1
    velocity = step.groups().velocities[0]
    with known_issue("sloshing-nucleus-gives-the-velocity"):
        assert np.linalg.norm(velocity) < 3
