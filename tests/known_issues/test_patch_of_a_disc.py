"""A smooth galaxy is one group."""

import driftwell as client
from support.known_issue import known_issue


def test_a_cold_disc_has_no_satellites(start_pool):
    counts = []
    for seed in 1, 2, 3:
        pool = start_pool("--ic", f"galaxy:n=5e4,star_fraction=0.9,seed={seed}", "--steps", 0, "--stay", name=str(seed))
        counts.append(len(client.connect(pool.servers[0].url, pool.token, progress=False).groups().ids))
        pool.stop()
    with known_issue("groups-list-a-patch-of-a-disc"):
        assert counts == [1, 1, 1]
