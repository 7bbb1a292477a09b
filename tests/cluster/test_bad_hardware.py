"""A server that computes wrong forces is caught, named and put out of work, at the default share of recomputation."""

import os
import re

from support.program import evolve_digests, wait_until

IC = "merger:n=20000,seed=11"


def test_a_server_that_flips_bits_is_caught_and_named(start_pool, driftwell, tmp_path):
    pool = start_pool("--ic", IC, "--servers", 4)
    pool.wait_for_step(10)
    faulty = pool.servers[2]
    faulty.kill()
    faulty.start(env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})

    def status():
        return wait_until(lambda: pool.status(pool.servers[0]), "a status")

    def barred():
        return {server["name"]: server for server in status()["servers"] if server["state"] == "barred"}

    assert list(wait_until(barred, "a server to be barred")) == [faulty.name]
    alert = wait_until(lambda: [alert for alert in status()["alerts"] if faulty.name in alert], "an alert")[0]
    first, last = map(int, re.search(r"Steps (\d+) to (\d+) are in doubt", alert).groups())
    pool.wait_for_step(last + 20)
    entry = wait_until(barred, "the server to stay barred")[faulty.name]
    assert entry["owned"] == 0 and "wrong forces" in entry["why"]
    assert pool.stop() == 0

    # It did harm, and all of that harm lies within the steps that the operator is warned of.
    sound = evolve_digests(IC, last)
    assert pool.digests[:first] == sound[:first]
    assert pool.digests[last] != sound[last]
    driftwell("export", "--from", pool.dir, "--step", last, "--out", tmp_path / "last.hdf5")
    assert pool.digests[last:last + 21] == evolve_digests(tmp_path / "last.hdf5", 20)
