#!/usr/bin/python3
"""Runs a pool with several runs through faults, under query load, and leaves a record for check.py. Needs root.

Meanwhile an operator adds, branches, replaces and deletes runs, and a researcher pins, releases and replays steps
(actors.py). The seed sets the order of the faults and of each actor's actions. How they overlap depends on timing too.

    tests/faults/operations.py --out /tmp/record --seed 1 --substeps 3 all
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign, record
from faults.actors import MAIN, Desk, Operator, Researcher
from faults.catalogue import crashes, disks, network, outages, voters
from faults.stage import STALL_S

QUIET_S = 3  # The status takes a moment to reflect a loss.
SLOW_LINK_SHARE = 0.25
# None of these loses data, and each leaves a majority when one more server is away.
BESIDE_A_REMOVAL = [crashes.kill_leader, crashes.cut_leaders_power, crashes.pause_worker, network.cut_off_leader]


def wait_for_copies(stage):
    """Waits until every server says that no copy is missing and no step is lost. The checker holds the pool to that."""
    since = record.now()

    def has_been_quiet():
        nonlocal since
        for machine in stage.machines:
            status = stage.pool.status(machine.server)
            if not status or not status["leader"] or any(status.get("short_of_copies", {"unknown": 1}).values()):
                since = record.now()
        time.sleep(0.2)
        return record.now() > since + QUIET_S

    stage.expect(has_been_quiet, "every held step to have its copies")
    stage.note("repair finished")


@contextlib.contextmanager
def slow_link(stage):
    """One machine shares 10 or 20 megabits a second between all that it sends to the others and receives from them."""
    victim, mbit = stage.anyone(), stage.random.choice([10, 20])
    others = stage.others([victim])
    stage.links.slow_down([*itertools.product([victim], others), *itertools.product(others, [victim])], mbit)
    stage.note("slow link", name=victim, mbit=mbit)
    stage.expect_progress([victim])
    yield
    stage.note("fast link", slowed_bytes=stage.links.speed_up())


def repair_over_slow_link(desk):
    """Another machine, or the slow one itself, loses its disk. Repair must end while the link is slow."""
    with slow_link(desk.stage):
        disks.return_on_empty_disk(desk.stage)
        desk.stage.expect_progress()
        wait_for_copies(desk.stage)


def black_out_after_pin(desk):
    """Recent steps are not repaired, so this one lacks copies when it is pinned. Power fails once that is confirmed."""
    stage, run = desk.stage, desk.runs[MAIN]
    step = stage.pool.step - 2
    disks.return_on_empty_disk(stage)
    stage.expect_progress()

    def is_confirmed():
        nonlocal step
        was_released = step in desk.used_steps and (run, step) not in desk.pins
        status = None if was_released else desk.pin(run, step)["status"]
        if status in (None, 410):
            step = stage.pool.step - 2
        return status == 200

    stage.expect(is_confirmed, "a pin to be confirmed")
    outages.black_out(stage)


def remove(desk, victim):
    """Another fault comes during the removal. Afterwards the victim's disk is gone and all power fails, before anything
    could be recomputed. The victim then joins again as a new server."""
    stage = desk.stage
    stage.note("victims", names=[victim])
    stage.machines.remove(victim)
    stage.leaving.append(victim)

    def is_gone():
        return all(victim.name not in [server["name"] for server in stage.status(machine)["servers"]]
                   for machine in stage.machines)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        removal = executor.submit(desk.command, "remove", victim.name, is_done=is_gone, timeout_s=STALL_S)
        stage.linger(0, 1)
        stage.random.choice(BESIDE_A_REMOVAL)(stage)
        removal.result()
    victim.kill()
    victim.discard_files()
    stage.leaving.clear()
    stage.note("removed", name=victim.name)
    outages.black_out(stage)
    stage.expect_progress()
    stage.machines.insert(victim.number, victim)
    victim.start()


def remove_running_server(desk):
    wait_for_copies(desk.stage)
    remove(desk, desk.stage.anyone())


def remove_dead_server(desk):
    wait_for_copies(desk.stage)
    victim = desk.stage.anyone()
    victim.kill()
    remove(desk, victim)


def lose_kept_steps(desk):
    """Two labs each lose a disk at once, and nobody asks for the lost steps to be recomputed."""
    outages.destroy_both_holders(desk.stage)
    desk.stage.expect_progress()
    wait_for_copies(desk.stage)


OWN_FAULTS = [repair_over_slow_link, black_out_after_pin, remove_running_server, remove_dead_server, lose_kept_steps]
# Damaged files are left out, since they count as copies until somebody reads them.
COMMON_FAULTS = [crashes.kill_worker, crashes.kill_leader, crashes.cut_leaders_power, crashes.cut_labs_power,
                 crashes.crash_during_recovery, crashes.terminate, crashes.pause_leader, crashes.pause_leaders_lab,
                 crashes.stutter, voters.kill_every_voter, network.cut_off_leader, network.cut_off_lab,
                 network.split_by_lab, network.kill_majority, network.deafen_leader, network.flap, network.lose_packets,
                 disks.return_on_old_disk, disks.return_on_empty_disk, disks.fill_disk, disks.break_disk,
                 outages.black_out, outages.black_out_during_recovery, outages.black_out_with_old_lab,
                 outages.destroy_both_holders]
FAULTS = {fault.__name__: fault for fault in OWN_FAULTS + COMMON_FAULTS}


def inflict(desk, fault):
    stage = desk.stage
    stage.linger(0, 0.5)
    stage.note("fault", name=fault.__name__)
    is_slow = fault is not repair_over_slow_link and stage.random.random() < SLOW_LINK_SHARE
    with slow_link(stage) if is_slow else contextlib.nullcontext():
        fault(desk if fault in OWN_FAULTS else stage)
    stage.note("repaired", name=fault.__name__)
    stage.expect_health()


def read_everything_back(desk):
    """Reads each run's digests, and every step that may be promised. The checker works out which really are."""
    stage = desk.stage
    desk.command("pause", "--run", MAIN)
    wait_for_copies(stage)
    stage.note("final reading")
    for machine in stage.machines:
        desk.insist("runs", "/v1/runs", keep=record.keep_runs, url=machine.url)
    for run in desk.runs.values():
        newest = run.last_step or max(map(stage.step_at, stage.machines))
        desk.insist("record", "/v1/record?every=1", run.name)
        pinned = [step for owner, step in desk.confirmed_pins.intersection(desk.pins)
                  if owner.origin_of(step) == run.origin_of(step)]
        for step in sorted({*range(0, newest, desk.keep_every), newest, *pinned}):
            desk.read(run.name, step)


def operate(stage, faults, rounds, keep_every, model, physics):
    desk, stopping = Desk(stage, keep_every), threading.Event()
    stage.note("operator", main_run=MAIN, keep_every=keep_every)
    operator, researcher = Operator(desk, model, physics), Researcher(desk)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        actors = [executor.submit(actor.work, stopping) for actor in (operator, researcher)]
        try:
            for fault in [fault for _ in range(rounds) for fault in stage.random.sample(faults, len(faults))]:
                if any(actor.done() for actor in actors):
                    break  # It has failed, and `result` will say why.
                inflict(desk, fault)
        finally:
            stopping.set()
            for actor in actors:
                actor.result()
    stage.expect(lambda: researcher.replay_any_step() or researcher.rest(), "a step that has to be recomputed")
    read_everything_back(desk)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="+", choices=["all", *FAULTS], metavar="FAULT", help="%(choices)s")
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--particles", type=int, default=8000)
    parser.add_argument("--substeps", type=int, default=1)
    parser.add_argument("--keep-every", type=int, default=16, help="the main run must stay below 1,000 kept steps")
    parser.add_argument("--rounds", type=int, default=1, help="how often to go through the faults, in random order")
    options = parser.parse_args()
    out = campaign.prepare(options.out)
    faults = list(FAULTS.values()) if "all" in options.faults else [FAULTS[name] for name in options.faults]
    model, physics = f"merger:n={options.particles}", ["--substeps", options.substeps]
    flags = ["--balance", "scrambled", "--keep-every", options.keep_every, "--stay"]
    with campaign.staged_run(out, f"{model},seed={options.seed}", options.seed, *flags, physics=physics,
                             main_run=MAIN) as stage:
        operate(stage, faults, options.rounds, options.keep_every, model, physics)


if __name__ == "__main__":
    main()
