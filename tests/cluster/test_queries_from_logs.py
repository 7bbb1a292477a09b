"""Exact queries about every step of a log, from owners and from backups, against NumPy on exports."""

import contextlib
import json
import threading

import numpy as np

from support.program import driftwell, wait_until
from support.queries import arrays, as_snapshot, assert_same, within
from support.snapshots import read_hdf5

# Smaller slices are rebuilt, and these are large enough for single particles to be followed through their logs.
IC = "merger:n=1e6,seed=23"
STEPS = 6
IDS = np.arange(1, 1_000_000, 9973)
CENTRE = [-13, -3, 0]
RADIUS = 4
EDGES = np.linspace(0, 80, 21)


@contextlib.contextmanager
def visitors(pool, server):
    """Keeps every step from expiring, however slow the machine is."""
    is_over = threading.Event()

    def visit():
        while not is_over.wait(2):
            for step in range(1, pool.step + 1):
                pool.request(f"/v1/steps/{step}", server)

    thread = threading.Thread(target=visit)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def answers(pool, server, step):
    listed = arrays(pool, "particles", step, server=server, body=json.dumps(IDS.tolist()).encode())
    cutout = arrays(pool, "particles", step, server=server, sphere=[*CENTRE, RADIUS])
    # The unused velocity makes it a new question, which no server has kept the answer to.
    profile = arrays(pool, "profile", step, server=server, centre=CENTRE, rmax=EDGES[-1], bins=len(EDGES) - 1,
                     scale="linear", velocity=[server.pid, 0, 0])
    return as_snapshot(listed), as_snapshot(cutout), profile["count"]


def test_every_step_of_a_log_equals_its_export_from_either_holder_across_a_failure(start_pool, tmp_path):
    pool = start_pool("--ic", IC, "--steps", STEPS, "--stay")
    first, second, third = pool.servers
    steps = range(1, STEPS + 1)
    with visitors(pool, first):
        pool.wait_for_step(2)
        third.kill()
        pool.wait_for_step(STEPS)
        without_third = [answers(pool, second, step) for step in steps]
        third.start()
        wait_until(lambda: (pool.status(third) or {}).get("step") == STEPS, "the third server to catch up")
        with_all = [answers(pool, first, step) for step in steps]
        second.kill()
        without_second = [answers(pool, third, step) for step in steps]

        for step, *found in zip(steps, without_third, with_all, without_second):
            driftwell("export", "--from", pool.dir, "--step", step, "--out", tmp_path / "step.hdf5")
            world = read_hdf5(tmp_path / "step.hdf5")
            (tmp_path / "step.hdf5").unlink()
            counts = np.histogram(np.linalg.norm(world.position - CENTRE, axis=1), EDGES)[0]
            inside, chosen = within(world, CENTRE, RADIUS), world[np.isin(world.id, IDS)]
            assert len(inside) > 1000 and len(chosen) == len(IDS)
            for listed, cutout, profile in found:
                assert_same(listed, chosen)
                assert_same(cutout, inside)
                np.testing.assert_array_equal(profile, counts)
