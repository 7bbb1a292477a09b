"""Work leaves a slow server and comes back, and neither that nor an expensive region changes a digest."""

from support.program import FAULTY_BINARY, wait_until
from throttle import Throttle

IC = "plummer:n=4e5,seed=5"
COUNT = 400_000


def test_a_slow_server_is_relieved_and_then_put_back_to_work(start_pool, reference):
    pool = start_pool("--ic", IC, "--servers", 4)
    pool.wait_for_step(3)
    leader = pool.status()["leader"]
    slow = next(server for server in pool.servers if server.name != leader)

    def share():
        servers = (pool.status(pool.server(leader)) or {}).get("servers", [])
        return next((entry["particles"] / COUNT for entry in servers if entry["name"] == slow.name), float("nan"))

    with Throttle(slow.pid, 0.04):
        wait_until(lambda: share() < 0.1, "the slow server to lose its work")
    wait_until(lambda: share() > 0.1, "it to be given work again")
    assert pool.stop() == 0
    assert pool.digests == reference(IC, pool.step)


def test_an_expensive_region_changes_no_digest(start_pool, reference):
    pool = start_pool("--ic", IC, "--servers", 4, "--steps", 12, binary=FAULTY_BINARY,
                      env={"DRIFTWELL_EXPENSIVE_REGION": "30"})
    assert pool.wait() == 0
    assert pool.digests == reference(IC, 12)


def test_an_expensive_region_passes_every_audit(start_pool, reference):
    ic = "merger:n=3000,seed=41"
    pool = start_pool("--ic", ic, "--servers", 3, "--labs", 1, "--steps", 50, "--audit-share", 1, binary=FAULTY_BINARY,
                      env={"DRIFTWELL_EXPENSIVE_REGION": "30"})
    assert pool.wait() == 0
    assert pool.digests == reference(ic, 50)


def test_a_leader_that_turns_very_slow_lets_another_lead(start_pool, reference):
    pool = start_pool("--ic", IC, "--servers", 16, "--labs", 4)
    pool.wait_for_step(6)
    slow = pool.server(pool.status()["leader"])
    observer = next(server for server in pool.servers if server.name != slow.name)
    with Throttle(slow.pid, 0.04):
        wait_until(lambda: (pool.status(observer) or {}).get("leader") not in (None, "", slow.name), "another to lead")
        pool.wait_for_step(pool.step + 3)
    assert pool.stop() == 0
    assert pool.digests == reference(IC, pool.step)
