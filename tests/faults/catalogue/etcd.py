"""Faults of etcd alone."""

import contextlib
import os
import signal


def signal_etcd(machines, number):
    """Returns the machines whose etcd got the signal."""
    reached = []
    for machine in machines:
        for pid in machine.etcd_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
                reached.append(machine)
    return reached


def strike_etcd(stage, choose_machines, number):
    """A voter may be between two etcd clusters, and a fault that hits nothing proves nothing."""
    victims = stage.expect(lambda: signal_etcd(choose_machines(), number), "an etcd to strike")
    stage.note("victims", names=victims)
    return victims


def kill_one_etcd(stage):
    strike_etcd(stage, lambda: [stage.random.choice([stage.leader(), *stage.voters()])], signal.SIGKILL)


def kill_every_etcd(stage):
    strike_etcd(stage, lambda: stage.machines, signal.SIGKILL)


def pause_leaders_etcd(stage):
    victims = strike_etcd(stage, lambda: [stage.leader()], signal.SIGSTOP)
    stage.expect_progress()
    signal_etcd(victims, signal.SIGCONT)


def lose_voters_in_turn(stage):
    """A voter that stays away is replaced, so the pool outlives a majority of its first etcd cluster."""
    gone = []
    for _ in range(2):
        gone.append(stage.random.choice(stage.voters()))
        gone[-1].cut_power()
        stage.expect_progress(stage.others(gone))
        stage.expect(lambda: len(stage.voters()) >= 2, "a new voter")
    stage.start(gone)
