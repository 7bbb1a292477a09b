"""Runs of some ten thousand particles are the grainiest for the model behind the quantity `potential`."""

import pytest

import driftwell as client


@pytest.mark.parametrize("ic, softening", [("encounter:n=20000", 0.05), ("encounter:n=20000", 0.001),
                                           ("encounter:n=60000", 0.01), ("plummer:n=20000", 0.01)])
def test_cuts_on_the_potential_agree_with_the_particles_own(start_pool, ic, softening):
    pool = start_pool("--ic", ic, "--softening", softening, "--dt", 1e-6, "--steps", 0, "--servers", 2, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    potentials = sorted(run.particles(fields="potential").potential)
    for share in 0.1, 0.5, 0.9:
        rank = int(share * len(potentials))
        assert run.sums(cut={"potential": (None, potentials[rank])}).count == pytest.approx(rank, rel=0.005)
