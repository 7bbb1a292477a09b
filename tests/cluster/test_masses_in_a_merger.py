"""The bound masses of two merging galaxies are those of a direct unbinding."""

import numpy as np
import pytest

import driftwell as client
from support.pool import Pool

MODEL = "encounter:n=8000,2.mass_factor=1,2.separation=60,2.pericentre=10"


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("merger") / "run", "--ic", MODEL, "--substeps", 30, "--steps", 9,
              "--keep-every", 1, "--stay") as pool:
        pool.wait_for_step(9)
        yield client.connect(pool.servers[0].url, pool.token, progress=False)


def self_bound_mass(run, step, **selection):
    particles, physics = run.at(step).particles(**selection), run.status()["run"]
    squares = sum((axis[:, None] - axis)**2 for axis in particles.coordinates.T.astype(np.float32))
    inverse = 1 / np.sqrt(squares + max(physics["softening"])**2)
    np.fill_diagonal(inverse, 0)
    masses = particles.masses.astype(np.float32)
    while True:
        motion = particles.velocities - masses @ particles.velocities / masses.sum()
        still = masses * ((motion**2).sum(axis=1) / 2 < physics["G"] * (inverse @ masses))
        if (still == masses).all():
            return masses.sum()
        masses = still


@pytest.mark.parametrize("step", [1, 7])
def test_a_bound_pair_is_one_system(run, step):
    assert run.at(step).bound().mass == pytest.approx(self_bound_mass(run, step), rel=0.03)


@pytest.mark.parametrize("step", [7, 8, 9])
def test_a_galaxy_keeps_its_mass_through_a_passage(run, step):
    for galaxy in 1, 2:
        expected = self_bound_mass(run, step, galaxy=galaxy)
        assert run.at(step).bound(galaxy=galaxy).mass == pytest.approx(expected, rel=0.03)
        assert run.at(step).sums(group=galaxy).mass == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize("keys, step", [("n=8000,2.mass_factor=0.5,2.pericentre=5,seed=2", 3),
                                        ("n=4000,2.mass_factor=1,2.pericentre=20,seed=3", 18)], ids=["split", "joined"])
def test_each_galaxy_is_one_group(start_pool, keys, step):
    pool = start_pool("--ic", f"encounter:2.separation=60,{keys}", "--substeps", 30, "--steps", step, "--servers", 2,
                      "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    groups = run.wait(step).groups(min_count=100)
    expected = {galaxy: self_bound_mass(run, step, galaxy=galaxy) for galaxy in (1, 2)}
    assert dict(zip(groups.ids.tolist(), groups.masses)) == pytest.approx(expected, rel=0.1)


def test_two_nuclei_in_one_halo_keep_their_ids(start_pool):
    model = ("encounter:n=6000,seed=11,2.separation=70,2.mass_factor=0.7,2.pericentre=15,2.eccentricity=0.7,"
             "2.inclination=120")
    pool = start_pool("--ic", model, "--substeps", 60, "--steps", 16, "--keep-every", 2, "--servers", 2, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    for step in map(run.wait, (10, 12, 16)):
        groups = step.groups(min_count=200)
        assert groups.ids.tolist() == [1, 2]
        for galaxy, centre in enumerate(groups.centres, 1):
            assert centre == pytest.approx(step.centres(galaxy=galaxy, count=1).centres[0], abs=2)


def test_the_heavier_group_holds_the_debris_of_its_partner(start_pool):
    model = ("encounter:n=6000,seed=11,2.separation=70,2.mass_factor=0.7,2.pericentre=15,2.eccentricity=0.7,"
             "2.inclination=120")
    pool = start_pool("--ic", model, "--substeps", 60, "--steps", 16, "--keep-every", 1, "--servers", 2, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    for step in map(run.wait, (15, 16)):
        masses = step.groups(min_count=200).masses
        assert masses[0] == pytest.approx(step.bound(not_group=2).mass, rel=0.03)
        assert step.sums(group=[1, 2]).mass == pytest.approx(masses.sum()), "no particle is in both"


def test_disturbed_haloes_are_in_groups_in_the_step_since(start_pool):
    pool = start_pool("--ic", "encounter:n=4000,2.separation=60,2.mass_factor=1,2.pericentre=20,seed=3",
                      "--substeps", 60, "--steps", 4, "--servers", 2, "--stay")
    step = client.connect(pool.servers[0].url, pool.token, progress=False).wait(4)
    listed, bound = step.groups(since=4).masses.sum(), step.bound(galaxy=1).mass + step.bound(galaxy=2).mass
    assert listed > 0.9 * bound
