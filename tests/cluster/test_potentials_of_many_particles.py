"""`fields=potential` meets the run's accuracy however many particles are asked for."""

import numpy as np

from support import direct
from support.queries import arrays, as_snapshot
from support.workloads import Workload


def test_potentials_of_over_200000_particles(start_pool):
    pool = start_pool("--ic", "galaxy:n=210000", "--softening", 0.05, "--accuracy", 1e-5, "--steps", 0, "--stay",
                      "--servers", 3)
    pool.wait_for_step(0)
    found = arrays(pool, "particles", fields="types,ids,masses,coordinates,velocities,potential")
    world, rows = as_snapshot(found), np.arange(0, 210_000, 2000)
    errors = np.abs(found["potential"][rows] / direct.field(world, Workload(world), rows)[1] - 1)
    assert np.median(errors) < 1e-5 and errors.max() < 5e-5
