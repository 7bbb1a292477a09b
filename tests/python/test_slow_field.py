"""A field that takes longer than a step is held for is still answered."""

import os

import numpy as np
import pytest

import driftwell


@pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"), reason="it needs DRIFTWELL_LONG_TESTS=1")
def test_the_latest_step_stays_until_its_field_is_summed(start_pool):
    pool = start_pool("--ic", "galaxy:n=200000", "--substeps", 10, "--keep-every", 100_000, "--threads", 1)
    pool.wait_for_step(2)
    run = driftwell.connect(pool.servers[0].url, pool.token, progress=False)
    before = run.sums().step
    field = run.field(np.random.default_rng(0).normal(size=(5000, 3)))
    assert field.step <= before + 10
