"""A group's mass changes steadily while two galaxies coalesce."""

import pytest

import driftwell as client
from support.known_issue import known_issue

MODEL = ("encounter:n=6000,seed=11,2.separation=70,2.mass_factor=0.7,2.pericentre=15,2.eccentricity=0.7,"
         "2.inclination=120")


def test_the_heavier_group_keeps_the_debris_of_its_partner(start_pool):
    pool = start_pool("--ic", MODEL, "--substeps", 60, "--steps", 16, "--keep-every", 1, "--servers", 2, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    before, after = (run.wait(step).groups().masses[0] for step in (15, 16))
    with known_issue("a-shared-halo-comes-and-goes"):
        assert after == pytest.approx(before, rel=0.15)
