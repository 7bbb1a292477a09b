"""A rotating or anisotropic component does not drift, however many particles it has."""

import numpy as np
import pytest


@pytest.mark.parametrize("model", ["n=1.5e6,halo_spin=0.04", "n=1.2e6,star_fraction=0.99"])
def test_a_large_galaxy_does_not_drift(model, evolve):
    galaxy = evolve(f"galaxy:{model}", 0).snapshot()
    assert np.linalg.norm(np.average(galaxy.velocity, 0, galaxy.mass)) < 1e-3


def test_physics_version_10_keeps_the_particles_of_release_0_6(evolve):
    assert evolve("galaxy:n=1.5e6,halo_spin=0.04", 0, "--physics-version", 10).digests == [
        "5e73754d61a96a8a61b4708ea58f8ead"]
