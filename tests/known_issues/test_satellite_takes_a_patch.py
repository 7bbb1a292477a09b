"""A galaxy passes far from a lighter disc that a rigid halo holds."""

import numpy as np

import driftwell as client
from support.known_issue import known_issue

MODEL = ("encounter:n=2e4,version=5,seed=1,1.halo_mass=0,1.bulge_mass=0,1.disc_mass=5.5,"
         "2.mass_factor=0.1,2.x=60,2.vy=170")


def test_a_heavy_satellite_takes_no_stars_of_the_disc(start_pool):
    pool = start_pool("--ic", MODEL, "--external", "nfw:mass=55,scale=16", "--steps", 0, "--servers", 2, "--stay")
    step = client.connect(pool.servers[0].url, pool.token, progress=False).wait(0)
    groups = step.groups()
    its = groups.ids[np.linalg.norm(groups.centres - (60, 0, 0), axis=1).argmin()]
    members, disc = step.particles(group=its), step.particles(galaxy=1)
    taken = members.masses[np.isin(members.ids, disc.ids)].sum()
    with known_issue("satellite-takes-a-patch"):
        assert taken < 0.01 * disc.masses.sum()
