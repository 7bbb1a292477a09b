"""What `latest` gives while servers fail."""

import io
import signal

import numpy as np
import pytest

from support.program import wait_until
from support.queries import fetch


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_latest_is_whole_and_never_goes_back_while_the_leader_fails(start_pool, fault):
    pool = start_pool("--ic", "plummer:n=3000,seed=2", "--servers", 5)
    pool.wait_for_step(3)
    victim = pool.server(wait_until(lambda: (pool.status() or {}).get("leader"), "a leader"))
    survivors = [server for server in pool.servers if server is not victim]
    seen = []

    def ask_each():
        for server in survivors:
            answer = fetch(pool, "steps/latest/particles", server, fields="ids", format="npy")
            seen.append(int(answer.headers["Driftwell-Step"]))
            assert len(np.unique(np.load(io.BytesIO(answer.body))["ids"])) == 3000
        return seen[-1]

    before = ask_each()
    victim.signal(fault)
    wait_until(lambda: ask_each() > before + 100 and pool.status(survivors[0])["leader"] != victim.name, "more steps")
    assert seen == sorted(seen)


def test_a_minority_stops_offering_latest(start_pool):
    pool = start_pool("--ic", "plummer:n=3000,seed=2")
    pool.wait_for_step(3)
    fetch(pool, "steps/latest/sums")
    for server in pool.servers[1:]:
        server.kill()
    wait_until(lambda: pool.request("/v1/steps/latest/sums").status == 503, "a 503")
    wait_until(lambda: pool.request("/v1/steps/1000000/sums").status == 503, "a 503 and not a 404")
    assert len(pool.status(pool.servers[0])["servers"]) == 3
