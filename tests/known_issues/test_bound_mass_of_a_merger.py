"""The bound masses of two equal galaxies are those of a direct unbinding."""

import numpy as np
import pytest

import driftwell as client
from support.known_issue import known_issue
from support.pool import Pool

MODEL = "encounter:n=8000,2.mass_factor=1,2.separation=60,2.pericentre=10"


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("merger") / "run", "--ic", MODEL, "--substeps", 30, "--steps", 9,
              "--keep-every", 1, "--stay") as pool:
        pool.wait_for_step(9)
        yield client.connect(pool.servers[0].url, pool.token, progress=False)


def self_bound_mass(run, step):
    particles, physics = run.at(step).particles(), run.status()["run"]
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


def test_a_bound_pair_is_one_system(run):
    said, expected = run.at(1).bound().mass, self_bound_mass(run, 1)
    with known_issue("unbinding-runs-away"):
        assert said > 0.8 * expected


def test_a_galaxy_keeps_its_mass_through_a_passage(run):
    groups, bound = run.at(9).groups(), run.at(9).bound(galaxy=2).mass
    with known_issue("unbinding-runs-away"):
        assert dict(zip(groups.ids, groups.masses))[2] > 0.7 * bound
