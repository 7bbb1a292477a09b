"""Servers make an encounter in place, from the model's text alone, with the bits that `evolve` gives."""

import pytest

from support.program import ROOT

IC = f"{ROOT}/examples/encounter.toml:n=6000,2.black_hole_mass=1e-3"


@pytest.mark.parametrize("servers", [2, 7])
def test_any_number_of_servers_makes_the_same_encounter(servers, start_pool, reference):
    pool = start_pool("--ic", IC, "--steps", 10, "--servers", servers, "--stay")
    pool.wait_for_step(10)
    assert pool.digests == reference(IC, 10)
    model = pool.status()["run"]["model"]
    assert model.startswith("encounter:") and reference(model, 10) == pool.digests
