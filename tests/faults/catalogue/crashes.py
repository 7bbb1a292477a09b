"""Crashes and pauses."""

import os
import signal

from faults.machines import Machine


def survive(stage, victims, harm, repair):
    """The rest go on by themselves while the victims are out."""
    stage.note("victims", names=victims)
    for victim in victims:
        harm(victim)
    stage.expect_progress(stage.others(victims))
    stage.linger(0, 1)
    for victim in victims:
        repair(victim)


def kill_worker(stage):
    survive(stage, [stage.worker()], Machine.kill, Machine.start)


def kill_leader(stage):
    survive(stage, [stage.leader()], Machine.kill, Machine.start)


def cut_voters_power(stage):
    survive(stage, [stage.random.choice(stage.voters())], Machine.cut_power, Machine.start)


def cut_leaders_power(stage):
    survive(stage, [stage.leader()], Machine.cut_power, Machine.start)


def cut_labs_power(stage):
    survive(stage, stage.lab_of(stage.anyone()), Machine.cut_power, Machine.start)


def pause_worker(stage):
    survive(stage, [stage.worker()], Machine.pause, Machine.wake)


def pause_leader(stage):
    survive(stage, [stage.leader()], Machine.pause, Machine.wake)


def pause_leaders_lab(stage):
    survive(stage, stage.lab_of(stage.leader()), Machine.pause, Machine.wake)


def stutter(stage):
    """Pauses of about the time that it takes to be suspected."""
    for _ in range(5):
        victim = stage.anyone()
        victim.pause()
        stage.linger(0.3, 1.5)
        victim.wake()


def crash_during_recovery(stage):
    for victim in [stage.leader(), *stage.random.sample(stage.machines, 4)]:
        victim.cut_power()
        stage.linger(0, 0.5)
        victim.start()
        stage.linger(0, 0.7)


def terminate(stage):
    """SIGTERM, on which a server hands its work over and ends."""
    def harm(victim):
        os.kill(victim.server.pid, signal.SIGTERM)
        stage.expect(lambda: not victim.server.alive(), f"{victim} to end")
        victim.kill()

    survive(stage, [stage.anyone()], harm, Machine.start)
