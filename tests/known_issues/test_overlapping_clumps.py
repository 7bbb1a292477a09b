"""Systems without labels get their own masses, even if they overlap in the step `since`."""

import numpy as np
import pytest

from support.known_issue import known_issue
from support.spheres import kuzmin_disc, plummer, run_of


def test_two_discs_that_overlap_have_their_masses(start_pool, tmp_path):
    rng = np.random.default_rng(1)
    first, (positions, velocities, masses) = kuzmin_disc(rng, 4000), kuzmin_disc(rng, 3200)
    second = positions + (3, 0, 0), velocities * 0.8**0.5 + (0, 0.9, 0), masses * 0.8
    groups = run_of(start_pool, tmp_path, *map(np.concatenate, zip(first, second))).groups()
    with known_issue("overlapping-clumps-are-divided-roughly"):
        assert groups.centres[:, 0] == pytest.approx([0, 3], abs=0.2)
        assert groups.masses == pytest.approx([1, 0.8], rel=0.2)


def test_a_compact_satellite_at_rest_has_its_mass(start_pool, tmp_path):
    rng = np.random.default_rng(0)
    host, (positions, velocities, masses) = plummer(rng, 3000, 1, 3), plummer(rng, 1000, 0.3, 0.1)
    satellite = positions + (4, 0, 0), velocities, masses
    groups = run_of(start_pool, tmp_path, *map(np.concatenate, zip(host, satellite))).groups()
    with known_issue("overlapping-clumps-are-divided-roughly"):
        assert groups.masses == pytest.approx([1, 0.3], rel=0.05)
