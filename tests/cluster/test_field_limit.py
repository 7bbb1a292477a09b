"""The limit on the points of a field does not fall while a server is away."""

import re

from support.program import wait_until
from support.runs import Runs


def test_the_limit_on_points_outlasts_a_crash(start_pool):
    pool = Runs(start_pool("--ic", "plummer:n=8e5", "--steps", 0, "--stay")).pool
    too_many = " ".join(["1"] * 3 * 10_000).encode()

    def limit():
        answer = wait_until(lambda: (got := pool.request("/v1/steps/0/field", pool.servers[0], "POST", too_many)).status
                            not in (429, 503) and got, "a verdict")
        assert answer.status == 413, answer.status
        return int(re.search(rb"ask for (\d+) points", answer.body)[1])

    pool.servers[2].kill()
    wait_until(lambda: any(server["state"] not in ("working", "idle")
                           for server in (pool.status(pool.servers[0]) or {}).get("servers", [])), "the crash to show")
    assert limit() == 9375  # 2.5e9 pairs on each of three members.
