"""The quantity `potential` has the well of each black hole, even if the holes have a softening of their own."""

import json

import numpy as np
import pytest

import driftwell as client

MODEL = ("encounter:n=1e5,1.black_hole_mass=0.1,2.black_hole_mass=0.1,2.mass_factor=0.5,softening=0.03,"
         "black_hole_softening=0.01")


def test_two_black_holes_are_not_smoothed_into_one_cloud(start_pool):
    pool = start_pool("--ic", MODEL, "--steps", 0, "--stay")
    step = client.connect(pool.servers[0].url, pool.token, progress=False).at(0)
    for hole in step.particles(types=[5]).coordinates:
        near = step.particles(sphere=(*hole, 0.3), types=[3], fields=["ids", "potential"])
        answers = [pool.request(f"/v1/steps/0/profile?ids={one}&rmax=1e4&bins=1&scale=linear&mean=potential")
                   for one in near.ids[:10]]
        modelled = np.ravel([json.loads(answer.body)["mean_potential"] for answer in answers])
        assert len(modelled) == 10 and modelled == pytest.approx(near.potential[:10], rel=5e-3)
