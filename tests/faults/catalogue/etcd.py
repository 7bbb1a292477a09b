"""Faults of etcd alone."""

import contextlib
import os
import signal


def signal_etcd(machines, number):
    for pid in [pid for machine in machines for pid in machine.etcd_pids()]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def kill_one_etcd(stage):
    signal_etcd([stage.random.choice([stage.leader(), *stage.voters()])], signal.SIGKILL)


def kill_every_etcd(stage):
    signal_etcd(stage.machines, signal.SIGKILL)


def pause_leaders_etcd(stage):
    leader = stage.leader()
    signal_etcd([leader], signal.SIGSTOP)
    stage.expect_progress()
    signal_etcd([leader], signal.SIGCONT)


def lose_voters_in_turn(stage):
    """A voter that stays away is replaced, so the pool outlives a majority of its first council."""
    gone = []
    for _ in range(2):
        gone.append(stage.random.choice(stage.voters()))
        gone[-1].cut_power()
        stage.expect_progress(stage.others(gone))
        stage.expect(lambda: len(stage.voters()) >= 2, "a new voter")
    stage.start(gone)
