"""Old steps that users asked for get their lost copies back, and the operator hears of one that is lost for good."""

import collections
import contextlib
import shutil

from faults.disks import Disk
from support.program import wait_until
from support.runs import Runs

LAST_STEP = 60
# A lab each, so that one step's three dozen slices cannot take up every pair of servers.
FLAGS = ("--ic", "plummer:n=200,seed=43", "--servers", 10, "--labs", 10, "--steps", LAST_STEP, "--linger", 900,
         "--balance", "scrambled")


def holders_by_step(pool):
    """For each step, the servers that hold each slice of its last version."""
    holders = collections.defaultdict(lambda: collections.defaultdict(set))
    for server in pool.servers:
        with contextlib.suppress(FileNotFoundError):  # A live store deletes files.
            disk = Disk(server.dir)
            for name in {*disk.bases, *disk.changes}:
                holders[name.step, name.epoch][name].add(server)
    return {step: list(slices.values()) for (step, _), slices in sorted(holders.items())}


def return_on_empty_disks(servers):
    for server in servers:
        server.kill()
    for server in servers:
        shutil.rmtree(server.dir / "store")
        server.start()


def test_a_pinned_step_gets_its_second_copy_back(start_pool):
    pool = start_pool(*FLAGS)
    pool.wait_for_step(LAST_STEP)
    assert pool.request("/v1/steps/30/pin?seconds=3600", method="POST", body=b"").status == 200
    return_on_empty_disks([next(iter(min(holders_by_step(pool)[30], key=len)))])
    wait_until(lambda: all(len(holders) >= 2 for holders in holders_by_step(pool)[30]), "the copies of step 30")


def test_a_kept_step_that_is_lost_raises_an_alert(start_pool):
    pool = start_pool(*FLAGS, "--keep-every", 1)
    pool.wait_for_step(LAST_STEP)
    holders = holders_by_step(pool)
    # The newest step must survive, or all would be computed again.
    step, pair = next((step, pair) for step in range(1, LAST_STEP) for pair in holders[step]
                      if len(pair) == 2 and pair not in holders[LAST_STEP])
    return_on_empty_disks(pair)
    wait_until(lambda: any(" is lost" in alert for alert in (pool.status() or {}).get("alerts", [])),
               f"an alert about step {step}")

    runs = Runs(pool)
    assert runs.ask(None, f"steps/{step}/replay", "POST").status == 202
    assert runs.get(None, f"steps/{step}/sums")["count"] == 200
    assert runs.get(None, f"steps/{step}/replay")["steps"] > 0
