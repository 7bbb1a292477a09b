"""`groups`, `centres` and `bound` go by mass, however finely each part of a run is sampled."""

import numpy as np
import pytest

import driftwell as client
from support.snapshots import Snapshot, write_hdf5
from support.workloads import Workload, blob, on_spheres

SOFTENING = 0.01
HALOES = "1.disc_mass=0,1.bulge_mass=0,2.disc_mass=0,2.bulge_mass=0"


@pytest.fixture
def run_of(start_pool, tmp_path):
    def start(ic, *flags, steps=0):
        if isinstance(ic, Snapshot):
            flags = Workload(ic, SOFTENING, dt=1e-7, ends_in_zeros=True).flags()
            ic = write_hdf5(tmp_path / "ic.hdf5", ic)
        pool = start_pool("--ic", ic, *flags, "--steps", steps, "--servers", 2, "--stay")
        return client.connect(pool.servers[0].url, pool.token, progress=False)

    return start


def nucleus(rng, stars, mass_of_stars):
    """Stars on circular orbits about a black hole of the mass 1."""
    radii = np.sort(rng.uniform(0.1, 10, stars))
    positions = on_spheres(rng, radii)
    ahead = np.cross(positions, rng.normal(size=(stars, 3)))
    speeds = np.sqrt(Workload.G * (1 + mass_of_stars * np.arange(stars) / stars) / radii)
    velocities = ahead * (speeds / np.linalg.norm(ahead, axis=1))[:, None]
    return Snapshot.of(positions, velocities, mass_of_stars / stars, 4) + Snapshot.of(np.zeros((1, 3)), 0, 1.0, 5)


def test_a_host_keeps_its_id_among_the_debris_of_a_finer_satellite(run_of):
    run = run_of("encounter:n=16000,1.n=4000,2.n=12000,2.mass_factor=0.02,2.pericentre=15,2.eccentricity=0.6,"
                 "2.disc_mass=0,2.bulge_mass=0", "--dt", 0.001, "--substeps", 420, "--softening", 0.4, steps=1)
    step = run.wait(1)
    groups, remnant = step.groups(), step.bound(galaxy=2)
    nearest = np.linalg.norm(groups.centres - remnant.centre, axis=1).argmin()
    assert (groups.ids[0], groups.ids[nearest]) == (1, 2)
    assert groups.masses[nearest] == pytest.approx(remnant.mass, rel=0.2)
    assert step.sums(debris=1).mass < 0.05 * groups.masses[0]


@pytest.mark.parametrize("host, satellite", [(50_000, 500_000), (1000, 100_000), (100_000, 150)])
def test_a_host_and_its_satellite_have_their_masses(run_of, host, satellite):
    run = run_of(f"encounter:n={host + satellite},1.n={host},2.n={satellite},2.mass_factor=0.002,2.pericentre=30,"
                 f"2.eccentricity=0.4,{HALOES}")
    masses = [run.bound(galaxy=galaxy).mass for galaxy in (1, 2)]
    groups = run.groups()
    one_of_the_host = masses[0] / host  # It may happen to be bound to the satellite.
    assert groups.masses == pytest.approx(masses, rel=0.05, abs=one_of_the_host) and groups.hosts.tolist() == [0, 1]
    assert run.sums(group=1).mass == pytest.approx(masses[0], rel=0.05)
    assert run.bound().mass == pytest.approx(sum(masses), rel=0.05)


def test_massless_tracers_do_not_hide_a_satellite(run_of):
    rng = np.random.default_rng(2)
    satellite, tracers = blob(rng, 500, 1, 1, (40, 0, 0)), blob(rng, 200_000, 1, 1, (40, 0, 0), type=4)
    tracers.mass[:] = 0
    satellite += tracers
    satellite.velocity += (0, 250, 0)
    groups = run_of(satellite + blob(rng, 20_000, 100, 20)).groups()
    assert groups.masses == pytest.approx([100, 1], rel=0.1)


@pytest.mark.parametrize("stars, mass_of_stars", [(100, 0.05), (2000, 0.05), (30_000, 0.05), (2000, 1), (2000, 0)])
def test_the_stars_of_a_black_hole_are_a_group(run_of, stars, mass_of_stars):
    run = run_of(nucleus(np.random.default_rng(1), stars, mass_of_stars))
    assert run.groups().counts == pytest.approx([stars + 1], rel=0.02)


@pytest.mark.parametrize("host, dwarf, seed", [(20_000, 80_000, 1), (20_000, 80_000, 2), (3000, 100_000, 3)])
def test_coarse_particles_in_a_fine_dwarf_are_no_centres(run_of, host, dwarf, seed):
    run = run_of(f"encounter:n={host + dwarf},seed={seed},1.n={host},2.n={dwarf},{HALOES},2.mass_factor=0.002,"
                 "2.pericentre=15,2.eccentricity=0.3")
    found = run.centres(count=16)
    assert len(found.centres) == 2
    for galaxy in 1, 2:
        own = run.centres(galaxy=galaxy, count=1)
        assert np.linalg.norm(found.centres - own.centres[0], axis=1).min() < own.radii[0]


@pytest.mark.parametrize("dt, substeps, most_left", [(0.002, 80, np.inf), (0.004, 90, 0.9)])
def test_a_sampled_group_selects_its_mass_after_a_passage(run_of, dt, substeps, most_left):
    run = run_of("encounter:n=160000,2.separation=60,2.pericentre=8", "--dt", dt, "--substeps", substeps,
                 "--softening", 0.8, "--accuracy", 0.01, steps=1)
    first, step = run.wait(0).groups(), run.wait(1)
    groups = step.groups()
    for number in 1, 2:
        row = groups.ids.tolist().index(number)
        assert groups.sampled[row] and groups.masses[row] < most_left * first.masses[number - 1]
        assert step.sums(group=number).mass == pytest.approx(groups.masses[row], rel=0.03)


@pytest.mark.parametrize("eccentricity, host", [(0, 1), (1.5, 0)])
def test_a_satellite_beyond_its_hosts_particles_has_that_host_if_it_is_bound(run_of, eccentricity, host):
    run = run_of("encounter:n=10000,1.halo_cutoff=30,2.mass_factor=0.1,2.halo_cutoff=15,2.pericentre=150,"
                 f"2.eccentricity={eccentricity}")
    assert run.groups().hosts.tolist() == [0, host]


def test_the_centre_of_two_bound_nuclei_is_one_of_them(run_of):
    rng, speed = np.random.default_rng(5), np.sqrt(Workload.G / 60)
    pair = [blob(rng, 5000, 1, 1, (15 * side, 0, 0)) for side in (-1, 1)]
    for side, one in zip((-1, 1), pair):
        one.velocity += (0, side * speed, 0)
    found = run_of(pair[0] + pair[1]).bound()
    side = np.sign(found.centre[0])
    assert found.mass > 1.8
    assert found.centre == pytest.approx([15 * side, 0, 0], abs=0.3)
    assert found.velocity == pytest.approx([0, side * speed, 0], abs=0.5 * speed)


@pytest.mark.parametrize("ic", ["merger:n=100000", "merger:n=300000,seed=4"])
def test_no_patch_of_a_finely_sampled_disc_is_a_group(run_of, ic):
    assert run_of(ic).groups().ids.tolist() == [1, 2]
