"""Faults that strike while the pool recovers from another."""

import contextlib
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator

from faults.catalogue.network import CUT_OFF_S
from faults.machines import Machine
from faults.stage import Stage

SIGN_OF_A_RECOVERY = b" ends: "
LONGEST_WAIT_S = 6
ROUNDS = 4


@contextlib.contextmanager
def until_a_recovery(stage: Stage) -> Iterator[None]:
    """Ends just after the leader has ended its epoch. The record says if it has not done so in time."""
    with open(stage.out / f"run.{stage.leader().name}.log", "rb") as log:
        log.seek(0, os.SEEK_END)
        yield
        text, end = b"", time.monotonic() + LONGEST_WAIT_S
        while SIGN_OF_A_RECOVERY not in (text := text + log.read()) and time.monotonic() < end:
            time.sleep(0.002)
    stage.note("recovery", seen=SIGN_OF_A_RECOVERY in text)


def rounds(stage: Stage) -> Iterator[tuple[Machine, Machine]]:
    """The leader and another server of a healthy pool, several times."""
    for _ in range(ROUNDS):
        stage.expect_health()
        leader = stage.leader()
        yield leader, stage.random.choice(stage.others([leader]))


def black_out_after_a_recovery(stage: Stage) -> None:
    """The first steps of an epoch have new holders. They must be on two disks all the same."""
    for _, victim in rounds(stage):
        with until_a_recovery(stage):
            victim.cut_power()
        target = stage.pool.step + stage.random.randint(1, 3)
        end = time.monotonic() + LONGEST_WAIT_S
        while stage.pool.step < target and time.monotonic() < end:
            time.sleep(0.001)
        stage.black_out()
        stage.start(stage.machines)


def cut_leaders_power_during_a_recovery(stage: Stage) -> None:
    for leader, victim in rounds(stage):
        with until_a_recovery(stage):
            victim.kill()
        stage.linger(0, 0.1)
        leader.cut_power()
        stage.linger(0, 3)
        stage.start([victim, leader])


def lose_another_during_a_recovery(stage: Stage) -> None:
    """It is of another lab, so it may hold the first one's slices."""
    for leader, victim in rounds(stage):
        second = stage.random.choice(stage.others([leader, *stage.lab_of(victim)]))
        with until_a_recovery(stage):
            victim.kill()
        stage.linger(0, 0.1)
        second.cut_power()
        stage.linger(0, 3)
        stage.start([victim, second])


def wake_during_a_recovery(stage: Stage) -> None:
    """The server goes on with the work of the epoch that has just ended."""
    for _, victim in rounds(stage):
        is_paused = stage.random.random() < 0.5
        with until_a_recovery(stage):
            victim.pause() if is_paused else stage.links.partition([victim], stage.others([victim]))
        stage.linger(0, 0.05)
        victim.wake() if is_paused else stage.links.heal()


def return_at_once_on_an_old_disk(stage: Stage) -> None:
    """The leader remembers what the server held before."""
    for _, victim in rounds(stage):
        victim.back_up(stage.scratch / victim.name)
        stage.expect_progress()
        with until_a_recovery(stage):
            victim.kill()
            victim.erase() if stage.random.random() < 0.5 else victim.restore(stage.scratch / victim.name)
        victim.start()
        shutil.rmtree(stage.scratch / victim.name)


def cut_power_during_a_handover(stage: Stage) -> None:
    for _, leaver in rounds(stage):
        victim = stage.anyone()
        leaver.server.signal(signal.SIGTERM)
        stage.linger(0, 0.4)
        victim.cut_power()
        stage.linger(0, 2)
        victim.start()
        if victim is not leaver:
            stage.expect(lambda: not leaver.server.alive(), f"{leaver} to end")
            leaver.kill()
            leaver.start()


def dwindle_to_a_minority(stage: Stage) -> None:
    """One server after another is cut off from the leader, but not from those that went before. So the leader ends
    up in a minority, and most of the new majority has missed its commits."""
    leader, gone = stage.leader(), []
    for victim in stage.random.sample(stage.others([leader]), len(stage.machines) // 2 + 1):
        stage.expect_progress()
        gone.append(victim)
        stage.links.partition(gone, stage.others(gone))
    with stage.without_majority(stage.others(gone)):
        time.sleep(2 * CUT_OFF_S)
    stage.links.heal()


def barrage(stage: Stage) -> None:
    """For 30 s one server after another fails for a moment, but never the first leader."""
    kinds: list[tuple[Callable[[Machine], None], Callable[[Machine], None]]] = [
        (Machine.kill, Machine.start), (Machine.cut_power, Machine.start), (Machine.pause, Machine.wake)]
    victims, end = stage.others([stage.leader()]), time.monotonic() + 30
    while time.monotonic() < end:
        victim, (harm, repair) = stage.random.choice(victims), stage.random.choice(kinds)
        harm(victim)
        stage.linger(0, 2)
        repair(victim)
        stage.linger(0, 1.5)


FAULTS = [black_out_after_a_recovery, cut_leaders_power_during_a_recovery, lose_another_during_a_recovery,
          wake_during_a_recovery, return_at_once_on_an_old_disk, cut_power_during_a_handover, dwindle_to_a_minority,
          barrage]
