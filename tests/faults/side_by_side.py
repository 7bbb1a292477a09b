#!/usr/bin/python3
"""Lets each fault strike while the main run, a run with a share, a submitter's and a replay advance. Needs root.

It takes the arguments of operations.py, in which those seldom meet a fault, and leaves a record for check.py.

    tests/faults/side_by_side.py --out /tmp/record --seed 1 --keep-every 80 kill_leader black_out
"""

import sys
import time
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import operations  # noqa: E402
from faults.actors import MAIN, Desk, Run  # noqa: E402
from faults.run_promises import PINS_ON_DISKS, PINS_STAY, REPLACEMENTS  # noqa: E402

MAX_RUNS = 4


def submit_with_a_share(desk, name, model, physics, env=None):
    stage, chance = desk.stage, desk.stage.random
    if chance.random() < 0.5:
        run = Run(name, None, 0, desk.keep_every)
        details = dict(ic=f"{model},seed={chance.randrange(1000)}", physics=physics)
        flags = ["--ic", details["ic"], "--keep-every", desk.keep_every, "--balance", "scrambled"]
    else:
        parent = chance.choice(list(desk.runs.values()))
        first = desk.newest_step(parent) // desk.keep_every * desk.keep_every
        run = Run(name, parent, first, first + desk.keep_every)
        details = dict(physics=["--softening", round(chance.uniform(0.3, 0.6), 2)], replaces=None, fails=False)
        flags = ["--branch", first, "--run", parent.name]
    stage.note("submit", name=name, parent=run.parent and run.parent.name, first_step=run.first_step, **details)
    desk.command("submit", "--name", name, "--steps", run.last_step, "--share", chance.choice([0.1, 0.4, 1]), *flags,
                 *details["physics"], is_done=lambda: desk.exists(name), env=env)
    stage.note("submitted", name=name)
    stage.expect(lambda: time.sleep(0.1) or (desk.listed().get(name, {}).get("step") or 0) > run.first_step,
                 f"run {name} to advance")
    return run


def replay_stage(desk, step):
    time.sleep(0.2)
    return desk.insist("progress", f"/v1/steps/{step}/replay", MAIN).get("answer", {}).get("stage")


def begin_long_replay(desk):
    """Returns its step, which is far from any kept one."""
    def begun():
        time.sleep(0.05)
        step = desk.stage.random.randint(1, desk.stage.pool.step)
        return (1 / 4 < step % desk.keep_every / desk.keep_every < 3 / 4 and step not in desk.used_steps
                and desk.ask("progress", f"/v1/steps/{step}/replay", MAIN)["status"] == 410
                and desk.pin(desk.runs[MAIN], step, "replay")["status"] == 202 and step)

    return desk.stage.expect(begun, "a step that has to be recomputed")


def operate(stage, faults, rounds, keep_every, model, physics):
    desk = Desk(stage, keep_every)
    stage.note("operator", main_run=MAIN, keep_every=keep_every, leaves_out=[REPLACEMENTS, PINS_STAY, PINS_ON_DISKS])
    desk.command("token", "ada", "--submitter", "--out", stage.out / "ada")
    as_submitter = {"DRIFTWELL_KEY": str(stage.out / "ada.key")}
    time.sleep(60)  # Until then, every step is recent.
    for number, fault in enumerate(fault for _ in range(rounds) for fault in stage.random.sample(faults, len(faults))):
        runs = [submit_with_a_share(desk, f"own-{number}", model, physics, as_submitter),
                submit_with_a_share(desk, f"side-{number}", model, physics)]
        step = begin_long_replay(desk)
        own, shared = (desk.listed().get(run.name, {}).get("stage") for run in runs)
        stage.note("at once", replay=replay_stage(desk, step), run=shared, submitters_run=own)
        operations.inflict(desk, fault)
        stage.expect(lambda: replay_stage(desk, step) != "computing", f"the replay of step {step} to end")
        assert desk.read(MAIN, step)["status"] == 200, f"the replay of step {step} gave nothing"
        for run in runs:
            stage.expect(lambda: time.sleep(0.2) or desk.listed().get(run.name, {}).get("stage") == "finished",
                         f"run {run.name} to finish beside the main run")
            desk.runs[run.name] = run
        while len(desk.runs) > MAX_RUNS:
            name = desk.runs.pop(list(desk.runs)[1]).name
            stage.note("delete", name=name)
            desk.command("delete", name, is_done=lambda: not desk.exists(name),
                         env=as_submitter if name.startswith("own") else None)
            stage.note("deleted", name=name)
    operations.read_everything_back(desk)


if __name__ == "__main__":
    with mock.patch.object(operations, "operate", operate):
        operations.main()
