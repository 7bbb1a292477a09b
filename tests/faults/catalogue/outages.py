"""Outages of the whole pool, and losses of both holders of a slice."""

import itertools
import time

from faults.catalogue.disks import backups
from faults.catalogue.network import CUT_OFF_S
from faults.machines import Machine


def black_out(stage):
    stage.black_out()
    stage.start(stage.machines)


def black_out_during_recovery(stage):
    stage.anyone().cut_power()
    stage.linger(0, 2)
    black_out(stage)


def black_out_while_copies_lag(stage):
    """Only the links to the leader are left. If that comes late in a step, all of it can end but the copying."""
    for _ in range(8):
        stage.expect_progress()
        stage.linger(0, 0.2)
        stage.links.block(itertools.permutations(stage.others([stage.leader()]), 2))
        stage.linger(0.4, 0.6)
        stage.black_out()
        stage.links.heal()
        stage.start(stage.machines)


def black_out_with_old_lab(stage):
    """The largest lab returns on old disks, with one server that missed the newest commits. They are a majority that
    has never heard of those commits, and must not go on until the others are back."""
    lab = max((stage.lab_of(machine) for machine in stage.machines), key=len)
    with backups(stage, lab) as restore:
        laggard = stage.random.choice(stage.others(lab))
        laggard.cut_power()
        stage.expect_progress(stage.others([laggard]))
        stage.black_out()
        for machine in lab:
            restore(machine)
    stage.start([*lab, laggard])
    time.sleep(CUT_OFF_S)
    stage.start(stage.others([*lab, laggard]))


def one_from_each_lab(stage):
    return list({machine.lab: machine for machine in stage.random.sample(stage.machines, len(stage.machines))}.values())


def lose_both_holders_for_a_while(stage):
    """The majority says whom it waits for, unless by luck it holds every slice."""
    victims = one_from_each_lab(stage)
    for harm in (Machine.pause, Machine.kill):
        for victim in victims:
            harm(victim)
    target = stage.pool.step + 20
    stage.expect(lambda: stage.status().get("waiting_for") or stage.pool.step >= target, "the pool to say who it needs")
    awaited = stage.status().get("waiting_for") or []
    stage.note("waiting", victims=victims, awaited=awaited)
    assert set(awaited) <= {victim.name for victim in victims}, f"it waits for {awaited}, but {victims} are away"
    stage.start(victims)


def destroy_both_holders(stage):
    """Two labs each lose a disk at once. The third still has the checkpoint, from which the lost slices are recomputed."""
    victims = one_from_each_lab(stage)[:2]
    stage.note("victims", names=victims)
    for harm in (Machine.pause, Machine.kill, Machine.erase, Machine.start):
        for victim in victims:
            harm(victim)
