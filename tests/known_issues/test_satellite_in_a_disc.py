"""A satellite that moves with its host's disc has its own mass."""

import numpy as np
import pytest

from support.known_issue import known_issue
from support.spheres import disc_with, run_of


def test_a_satellite_takes_little_of_the_disc_about_it(start_pool, tmp_path):
    run = run_of(start_pool, tmp_path, *disc_with(np.random.default_rng(0), 180, 0.05, 1))
    own, (_, listed) = run.bound(id_range=[6001, 6180]).mass, run.groups().masses
    with known_issue("satellite-takes-part-of-a-disc"):
        assert listed == pytest.approx(own, rel=0.2)
