"""Faults for a pool that stands in rows, and passes packets, polls and hellos through go-betweens."""

import itertools
import time

from faults.catalogue.crashes import survive
from faults.catalogue.disks import backups
from faults.catalogue.network import CUT_OFF_S, survive_blocked
from faults.machines import Machine


def lose_go_betweens(stage):
    """Most of a lab hangs, so the few that are left are the only gateways into its row."""
    survive(stage, stage.random.sample(lab := stage.lab_of(stage.anyone()), len(lab) - 2), Machine.pause, Machine.wake)


def cut_lab_from_lab(stage):
    """Every gateway between two rows is shut, while both still reach all the others."""
    one = stage.lab_of(stage.anyone())
    other = stage.lab_of(stage.random.choice(stage.others(one)))
    survive_blocked(stage, [*itertools.product(one, other), *itertools.product(other, one)])


def cut_lab_within(stage):
    """Its gateways are open, but can pass nothing on."""
    survive_blocked(stage, list(itertools.permutations(stage.lab_of(stage.anyone()), 2)))


def cut_scattered_links(stage):
    pairs = list(itertools.permutations(stage.machines, 2))
    survive_blocked(stage, stage.random.sample(pairs, len(pairs) // 200))


def cut_off_bare_minority(stage):
    """It has the leader, all the voters and servers of every row. The others lack slices, so all may wait."""
    voters = [stage.leader(), *stage.voters()]
    minority = voters + stage.random.sample(stage.others(voters), (len(stage.machines) - 1) // 2 - len(voters))
    stage.links.partition(minority, stage.others(minority))
    with stage.without_majority(minority):
        time.sleep(3 * CUT_OFF_S)
    stage.links.heal()


def black_out_with_bare_majority_first(stage):
    """A lab returns on old disks, with just enough servers for a majority, all of which missed the newest commits."""
    lab = stage.lab_of(stage.anyone())
    with backups(stage, lab) as restore:
        laggards = []
        for laggard in stage.random.sample(stage.others(lab), len(stage.machines) // 2 + 1 - len(lab)):
            laggard.cut_power()  # One at a time, so that the rest have every slice.
            laggards.append(laggard)
            stage.expect_progress()
        stage.black_out()
        for machine in lab:
            restore(machine)
    stage.start(lab + laggards)
    time.sleep(3 * CUT_OFF_S)
    stage.start(stage.others(lab + laggards))
