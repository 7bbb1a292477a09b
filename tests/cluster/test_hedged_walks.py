"""Backups walk the slices of a late owner. That changes no digest, even if they die or compute wrongly meanwhile."""

import os
import signal

from support.program import FAULTY_BINARY, wait_until
from throttle import Throttle

SMALL = "merger:n=20000,seed=12"


def total(pool, count):
    return sum(line.get("costs", {}).get(count, 0) for line in pool.lines)


def restart_with_wrong_hedged_walks(server):
    server.kill()
    server.start(executable=FAULTY_BINARY, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "hedged_walks"})


def test_backups_walk_the_slices_of_a_slow_server(start_pool, reference):
    ic = "plummer:n=9e5,seed=12"
    pool = start_pool("--ic", ic, "--servers", 3, "--balance", "fixed")
    pool.wait_for_step(2)
    with Throttle(pool.servers[2].pid, 0.25):
        wait_until(lambda: total(pool, "hedges_used") >= 3, "the kicks of helpers to be used")
    assert pool.stop() == 0
    assert any(line.get("costs", {}).get("bytes", {}).get("hedge", 0) > 50_000 for line in pool.lines)
    assert pool.digests == reference(ic, pool.step)


def test_an_owner_refuses_wrong_kicks_and_outlasts_its_helpers(start_pool, reference):
    pool = start_pool("--ic", SMALL, "--servers", 4, "--balance", "scrambled", "--audit-share", 0)
    pool.wait_for_step(3)
    restart_with_wrong_hedged_walks(pool.servers[2])
    logs = list(pool.dir.glob("logs/*.log"))
    wait_until(lambda: any("one of the two computes wrongly" in log.read_text() for log in logs), "an owner to notice")
    for end in (signal.SIGSTOP, signal.SIGKILL):
        used = total(pool, "hedges_used")
        pool.servers[1].signal(end)
        wait_until(lambda: total(pool, "hedges_used") > used + 10, "the sound servers to help each other")
    pool.kill()
    assert pool.digests == reference(SMALL, pool.step)


def test_an_audit_of_a_hedged_walk_bars_the_helper_and_not_the_owner(start_pool, reference):
    pool = start_pool("--ic", SMALL, "--servers", 4, "--balance", "scrambled", "--audit-share", 1)
    pool.wait_for_step(3)
    restart_with_wrong_hedged_walks(pool.servers[2])

    def barred():
        servers = (pool.status(pool.servers[0]) or {}).get("servers", [])
        return [server["name"] for server in servers if server["state"] == "barred"]

    assert wait_until(barred, "a server to be barred") == [pool.servers[2].name]
    pool.wait_for_step(pool.step + 5)
    assert pool.stop() == 0
    assert pool.digests == reference(SMALL, pool.step)
