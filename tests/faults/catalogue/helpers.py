"""Faults that strike a backup while it walks a slice for its owner. A scrambled run asks for that at random."""

import os
from pathlib import Path

from support.program import FAULTY_BINARY


def restart_with(machine, **faults):
    machine.kill()
    machine.server.start(group=machine.group_id, executable=FAULTY_BINARY, env={**os.environ, **faults})


def frozen_helper(stage):
    victim = stage.anyone()
    stage.note("victims", names=[victim])
    restart_with(victim, DRIFTWELL_FREEZE_AS_A_HELPER="1")
    status = Path(f"/proc/{victim.server.pid}/status")
    stage.expect(lambda: "(stopped)" in status.read_text(), f"{victim} to begin a hedged walk")
    return victim


def cut_helpers_power(stage):
    victim = frozen_helper(stage)
    victim.cut_power()
    stage.expect_progress(stage.others([victim]))
    victim.start()


def pause_helper(stage):
    """The first may still deliver its kicks in the same epoch. The second wakes in a later one."""
    victim = frozen_helper(stage)
    stage.linger(0, 0.8)
    victim.wake()
    stage.expect_health()
    victim = frozen_helper(stage)
    stage.expect_progress(stage.others([victim]))
    victim.wake()


def corrupt_helper(stage):
    """Run it without audits, so that only the owners can notice."""
    def refusals():
        return sum(log.read_text(errors="replace").count("one of the two computes wrongly")
                   for log in stage.out.glob("*.log"))

    victim, before = stage.anyone(), refusals()
    stage.note("victims", names=[victim])
    restart_with(victim, DRIFTWELL_FLIP_FORCE_BITS="hedged_walks")
    stage.expect(lambda: refusals() > before, f"an owner to refuse the kicks of {victim}")
    stage.expect_progress()
    # An owner asks a helper that it has refuted no more, until it restarts.
    stage.black_out()
    stage.start(stage.machines)
