"""Partitions, and links that fail one way, flap or lose packets."""

import itertools
import time

CUT_OFF_S = 6  # Several times what it takes to suspect a leader and elect another.


def cut_off(stage, minority):
    stage.note("victims", names=minority)
    stage.links.partition(minority, [*stage.others(minority), *stage.leaving])
    with stage.without_majority(minority):
        time.sleep(CUT_OFF_S)
        stage.expect_progress(stage.others(minority))
    stage.links.heal()


def cut_off_leader(stage):
    cut_off(stage, [stage.leader()])


def cut_off_lab(stage):
    cut_off(stage, stage.lab_of(stage.anyone()))


def cut_off_voters(stage):
    """The minority has the leader and a majority of the voters. It may have both copies of a slice, so all may wait."""
    minority = [stage.leader(), *stage.voters()][:3]
    stage.links.partition(minority, stage.others(minority))
    with stage.without_majority(minority):
        time.sleep(CUT_OFF_S)
    stage.links.heal()


def split_by_lab(stage):
    labs = {machine.lab: stage.lab_of(machine) for machine in stage.machines}
    stage.links.partition(*labs.values())
    with stage.without_majority(stage.machines):
        time.sleep(CUT_OFF_S)
    stage.links.heal()


def kill_majority(stage):
    """The leader and the other voters are left."""
    minority = [stage.leader(), *stage.voters()][:3]
    for victim in stage.others(minority):
        victim.kill()
    with stage.without_majority(minority):
        time.sleep(CUT_OFF_S)
    stage.start(stage.others(minority))


def survive_blocked(stage, pairs):
    stage.note("blocked", pairs=pairs)
    stage.links.block(pairs)
    stage.expect_progress()
    stage.linger(1, 3)
    stage.expect_progress()
    stage.links.heal()


def deafen_leader(stage):
    leader = stage.leader()
    survive_blocked(stage, [(other, leader) for other in stage.others([leader])])


def mute_anyone(stage):
    victim = stage.anyone()
    survive_blocked(stage, [(victim, other) for other in stage.others([victim])])


def cut_link_between_workers(stage):
    """The leader still hears from both."""
    survive_blocked(stage, [tuple(stage.random.sample(stage.others([stage.leader()]), 2))])


def cut_link_to_leader(stage):
    survive_blocked(stage, [(stage.leader(), stage.random.choice(stage.voters()))])


def flap(stage):
    for _ in range(8):
        side = stage.random.sample(stage.machines, stage.random.randint(1, 3))
        stage.links.partition(side, stage.others(side))
        stage.linger(0.1, 1.3)
        stage.links.heal()
        stage.linger(0, 0.4)


def lose_packets(stage):
    stage.links.block(itertools.permutations(stage.machines, 2), loss_percent=10)
    stage.linger(3, 5)
    stage.links.heal()


def make_lab_lossy(stage):
    """The lab is slow but alive, so the pool must find out by its progress that it is better off without it."""
    lab = stage.lab_of(stage.anyone())
    others = stage.others(lab)
    stage.note("victims", names=lab)
    pairs = [*itertools.product(lab, others), *itertools.product(others, lab)]
    stage.links.block(pairs, loss_percent=stage.random.choice([10, 30, 50]))
    for _ in range(3):
        stage.linger(1, 3)
        stage.expect_progress(others)
    stage.links.heal()
