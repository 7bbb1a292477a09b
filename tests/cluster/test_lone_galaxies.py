"""Rules that hold for any smooth galaxy: it is one group, it rests if its particles do, and its nucleus is its own."""

import numpy as np
import pytest

import driftwell as client
from support import satellites
from support.lone_galaxies import SOFTENING, lone_galaxy
from support.queries import as_snapshot
from support.snapshots import Snapshot, write_hdf5

AT_REST = 15  # In km/s. The discs turn at about 200, so the mean of a few hundred of their stars errs by this much.


def run_of(start_pool, *flags):
    pool = start_pool(*flags, "--servers", 2, "--stay")
    return client.connect(pool.servers[0].url, pool.token, progress=False)


@pytest.mark.parametrize("seed", range(100, 112))
def test_a_smooth_galaxy_is_one_group_at_rest_and_binds_what_its_rest_frame_does(seed, start_pool):
    run = run_of(start_pool, *lone_galaxy(seed, 5000), "--substeps", 20, "--steps", 1)
    for step in map(run.wait, (0, 1)):
        groups = step.groups(min_count=20)
        assert len(groups.ids) <= 1 and len(groups.absent_ids) == 0
        if len(groups.ids) == 0:  # Only a rigid halo holds it.
            assert len(satellites.unbind(as_snapshot(step.particles()), np.inf, np.zeros(3), SOFTENING)) < 20
        assert np.all(np.linalg.norm(groups.velocities - step.sums().mean_velocity, axis=1) < AT_REST)

        disc = as_snapshot(step.particles(types=[2]))
        rest, bound = disc.velocity.mean(axis=0), step.bound(types=[2])
        assert np.linalg.norm(step.centres(count=1, types=[2]).velocities[0] - rest) < AT_REST
        assert bound.mass >= 0.97 * satellites.unbind(disc, np.inf, rest, SOFTENING).mass.sum()
        assert bound.mass == 0 or np.linalg.norm(bound.velocity - rest) < AT_REST


@pytest.mark.parametrize("model", ["n=4e4", "n=1e6,seed=3,disc_mass=2"])
def test_a_ring_has_no_bound_patch(model, start_pool):
    step = run_of(start_pool, "--ic", f"galaxy:star_fraction=0.5,{model}", "--steps", 0).wait(0)
    assert step.bound(types=[2], cut={"R": (5, None)}).mass == 0


def test_a_knot_of_noise_is_not_the_centre_of_a_thin_disc(start_pool, tmp_path):
    rng, count, discs = np.random.default_rng(1), 6000, 80
    radii, angles = rng.gamma(2, 1, count * discs), rng.uniform(0, 2 * np.pi, count * discs)
    outward = np.c_[np.cos(angles), np.sin(angles), 0 * angles]
    turning = np.cross([0, 0, 1], outward) * (0.6 * radii / np.hypot(radii, 1))[:, None]
    world = Snapshot.of(outward * radii[:, None], turning + rng.normal(0, 0.08, turning.shape), 1 / count)
    step = run_of(start_pool, "--ic", write_hdf5(tmp_path / "ic.hdf5", world), "--G", 1, "--softening", 0.02,
                  "--dt", 1e-4, "--steps", 0).wait(0)
    for first in range(1, len(world), count):
        found = step.centres(count=1, id_range=[first, first + count - 1])
        assert np.linalg.norm(found.centres[0]) < 0.25 and np.linalg.norm(found.velocities[0]) < 0.04, first


@pytest.mark.parametrize("model", ["galaxy:disc_mass=0,bulge_mass=0,seed=3", "galaxy:disc_mass=0,bulge_mass=0,seed=4"])
def test_every_query_finds_the_nucleus_of_a_sampled_system(model, start_pool):
    """Shot noise alone puts a nucleus of so few particles up to half of this softening from the origin."""
    softening = 0.06
    step = run_of(start_pool, "--ic", f"{model},n=1.5e6,softening={softening}", "--steps", 0).wait(0)
    groups = step.groups()
    assert groups.sampled.tolist() == [1]
    nucleus = step.centres(count=1).centres[0]
    assert np.linalg.norm(nucleus) < softening
    assert np.linalg.norm([groups.centres[0], step.bound().centre] - nucleus, axis=1).max() < softening / 3


@pytest.mark.parametrize("seed", range(100, 103))
def test_a_stripped_disc_binds_what_the_frame_of_its_peak_does(seed, start_pool):
    """A remnant's mass changes by about 1% for each km/s of its frame."""
    rng = np.random.default_rng(seed)
    model = (f"galaxy:n=4000,seed={seed},mass_factor=0.03,halo_mass={rng.uniform(0.2, 0.8)},bulge_mass=0,softening=0.1,"
             f"star_fraction=0.5,inclination={rng.uniform(0, 180)},x={rng.uniform(30, 50)},vy={rng.uniform(60, 140)}")
    step = run_of(start_pool, "--ic", model, "--external", "logarithmic:speed=200,core=1", "--dt", 0.001,
                  "--substeps", 400, "--accuracy", 0.01, "--steps", 1).wait(1)
    frame = np.array(step.centres(count=1).velocities[0])
    plain = satellites.unbind(as_snapshot(step.particles()), np.inf, frame, 0.1).mass.sum()
    assert 0 < 0.9 * plain < step.bound().mass
    assert step.groups().masses == pytest.approx([plain], rel=0.1)


@pytest.mark.parametrize("satellite", [
    "1.disc_mass=2,2.mass_factor=0.02,2.x=100,2.vy=120",
    "1.disc_mass=1.5,2.n=1000,2.disc_mass=0,2.bulge_mass=0,2.halo=hernquist,2.halo_mass=0.1,2.halo_scale=0.3,2.z=10,"
    "2.vx=150"], ids=["far off", "just above"])
def test_a_satellite_takes_no_patch_of_a_disc_that_a_rigid_halo_holds(satellite, start_pool):
    model = f"encounter:n=15000,seed=7,1.halo_mass=0,1.bulge_mass=0,{satellite}"
    step = run_of(start_pool, "--ic", model, "--external", "nfw:mass=55,scale=16", "--steps", 0).wait(0)
    own, groups = step.particles(galaxy=2), step.groups()
    nearest = np.linalg.norm(groups.centres - np.median(own.coordinates, axis=0), axis=1).argmin()
    assert groups.masses[nearest] == pytest.approx(own.masses.sum(), rel=0.03)
