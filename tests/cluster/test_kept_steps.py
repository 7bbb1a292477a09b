"""Old steps that users asked for get their lost copies back, and the operator hears of one that cannot be read."""

import collections
import contextlib
import time

import pytest

from faults.disks import Disk
from support.program import TIMEOUT_S, wait_until
from support.runs import Runs
from support.stored_steps import return_on_empty_disks, survives_loss_of_any

LAST_STEP, PARTICLES = 60, 200
# A lab each, so that one step's three dozen slices cannot take up every pair of servers.
FLAGS = ("--ic", f"plummer:n={PARTICLES},seed=43", "--servers", 10, "--labs", 10, "--steps", LAST_STEP,
         "--linger", 900, "--balance", "scrambled")


def holders_by_step(pool):
    """For each step, the servers that hold each slice of its last version."""
    holders = collections.defaultdict(lambda: collections.defaultdict(set))
    for server in pool.servers:
        with contextlib.suppress(FileNotFoundError):  # A live store deletes files.
            disk = Disk(server.dir)
            for name in {*disk.bases, *disk.changes}:
                holders[name.step, name.epoch][name].add(server)
    return {step: list(slices.values()) for (step, _), slices in sorted(holders.items())}


def is_lost_with(pool, pair, step):
    """Whether only these servers hold some particles of the step. Scrambled slices may be empty."""
    any_units = collections.defaultdict(lambda: 1.0)
    held = set()
    for server in set(pool.servers) - pair:
        with contextlib.suppress(FileNotFoundError):
            held.update(id for part in Disk(server.dir).slices(step, any_units).values() for id in part["id"])
    return len(held) < PARTICLES


def pair_with_the_only_copies_of_a_kept_step(pool):
    """Returns the step and the two servers. The newest step must survive them, or all would be computed again."""
    holders = holders_by_step(pool)
    return next((step, pair) for step in range(1, LAST_STEP) for pair in holders[step]
                if len(pair) == 2 and pair not in holders[LAST_STEP] and is_lost_with(pool, pair, step))


def alerts_of(pool):
    return wait_until(pool.status, "a status")["alerts"]


@pytest.mark.parametrize("seconds", [90, 3600])
def test_a_pinned_step_gets_its_second_copy_back(start_pool, seconds):
    pool = start_pool(*FLAGS)
    pool.wait_for_step(LAST_STEP)
    assert pool.request(f"/v1/steps/30/pin?seconds={seconds}", method="POST", body=b"").status == 200
    return_on_empty_disks([next(iter(min(holders_by_step(pool)[30], key=len)))])
    wait_until(lambda: all(len(holders) >= 2 for holders in holders_by_step(pool)[30]), "the copies of step 30",
               min(seconds, TIMEOUT_S))


def test_a_step_on_which_a_visitor_stays_gets_its_second_copy_back(start_pool):
    pool = start_pool(*FLAGS)
    pool.wait_for_step(LAST_STEP)

    def is_held_for_the_visit():
        pool.request("/v1/steps/30/sums")
        return any(entry["step"] == 30 for entry in Runs(pool).get(None, "steps")["kept"])

    wait_until(is_held_for_the_visit, "a lease")
    return_on_empty_disks([next(iter(min(holders_by_step(pool)[30], key=len)))])
    wait_until(lambda: min(map(len, holders_by_step(pool)[30]), default=0) >= 2, "the copies of step 30", 60)


def test_a_pin_is_confirmed_only_once_the_step_has_its_lost_copy_back(start_pool):
    pool = start_pool(*FLAGS)
    pool.wait_for_step(LAST_STEP)
    return_on_empty_disks([next(iter(min(holders_by_step(pool)[30], key=len)))])
    # Once the newest step has its copies, the next regular inventory is 30 s away.
    wait_until(lambda: all(len(holders) >= 2 for holders in holders_by_step(pool)[LAST_STEP]),
               "the newest step's copies")
    time.sleep(3)
    assert pool.request("/v1/steps/30/pin?seconds=3600", method="POST", body=b"").status == 200
    for server in pool.servers:
        server.kill()
    assert all(len(holders) >= 2 for holders in holders_by_step(pool)[30])


def test_a_recent_step_that_is_lost_gets_no_pin_and_can_be_replayed(start_pool):
    pool = start_pool(*FLAGS)
    pool.wait_for_step(LAST_STEP)
    step, pair = pair_with_the_only_copies_of_a_kept_step(pool)
    return_on_empty_disks(pair)
    wait_until(lambda: all(pool.status(server) for server in pool.servers), "every server to answer")
    runs = Runs(pool)
    assert pool.request(f"/v1/steps/{step}/pin", method="POST", body=b"").status == 503
    assert runs.ask(None, f"steps/{step}/replay", "POST").status == 202
    assert runs.get(None, f"steps/{step}/sums")["count"] == 200


def test_the_alert_comes_while_another_member_is_down(start_pool):
    pool = start_pool(*FLAGS, "--keep-every", 1)
    pool.wait_for_step(LAST_STEP)
    holders = holders_by_step(pool)
    step, pair, absent = next(
        (step, pair, absent) for step in range(1, LAST_STEP) for pair in holders[step] for absent in pool.servers
        if len(pair) == 2 and absent not in pair and all(others - pair - {absent} for others in holders[LAST_STEP])
        and is_lost_with(pool, pair, step))
    absent.kill()
    return_on_empty_disks(pair)
    wait_until(lambda: any("Kept step" in alert and absent.name in alert for alert in alerts_of(pool)),
               f"an alert about step {step}", 90)
    wait_until(lambda: pool.status()["short_of_copies"]["unreadable_steps"] > 0, "the status to count the step")
    assert not any(" lost" in alert for alert in alerts_of(pool))


def test_with_many_kept_steps_the_status_reports_no_shortage_only_once_all_are_repaired(start_pool):
    """It takes several inventories to ask about them all."""
    pool = start_pool("--ic", "plummer:n=50", "--steps", 499, "--keep-every", 1, "--servers", 7, "--stay")
    pool.wait_for_step(499, 3 * TIMEOUT_S)

    def shortage():
        return wait_until(pool.status, "a status")["short_of_copies"]

    wait_until(lambda: not any(shortage().values()), "all copies")
    victim = next(server for server in pool.servers if server.name != pool.status()["leader"])
    return_on_empty_disks([victim])
    wait_until(lambda: shortage()["unchecked_steps"] > 0, "the status to doubt its count")
    wait_until(lambda: pool.status(victim) and not any(shortage().values()), "all copies")
    pool.kill()
    assert survives_loss_of_any(1, pool.servers, [490])
