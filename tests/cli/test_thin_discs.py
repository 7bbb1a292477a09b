"""The forces meet the accuracy in thin discs, where the errors of sources in one plane add up."""

import dataclasses

import numpy as np
import pytest

from support import direct, workloads


def assert_accurate(evolve, result):
    """A finer accuracy stands in for the direct sum, so that every particle counts."""
    truth = evolve(result.path, 0, "--forces", "--accuracy", 3e-5).snapshot().acceleration
    errors = np.linalg.norm(result.snapshot().acceleration - truth, axis=1) / np.linalg.norm(truth, axis=1)
    assert np.all(np.percentile(errors, direct.PERCENTILES) <= direct.REFERENCE)


@pytest.mark.parametrize("shape, steps", [("star_fraction=0.9,disc_height=0.1", 0),
                                          ("star_fraction=0.8,disc_height=0.2,seed=3", 5)])
def test_a_galaxy_with_a_thin_disc(shape, steps, evolve):
    assert_accurate(evolve, evolve(f"galaxy:n=2.5e5,{shape}", steps, "--forces"))


@pytest.mark.parametrize("tilt, softening", [(0, 0.03), (0.7, 0.6)])
def test_a_thin_disc_from_a_file(tilt, softening, rng, evolve):
    workload = dataclasses.replace(workloads.thin_disc(rng, 250_000), softening=softening)
    cos, sin = np.cos(tilt), np.sin(tilt)
    workload.snapshot.position = workload.snapshot.position @ [[cos, sin, 0], [-sin * cos, cos * cos, sin],
                                                               [sin * sin, -sin * cos, cos]]
    assert_accurate(evolve, evolve(workload, 0, "--forces"))
