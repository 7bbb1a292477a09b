"""An operator and a researcher who change what the pool holds, while faults go on. Both record all that they do.

The main run never ends. Every third run advances beside it, and the operator pauses it to give the others a turn.
"""

import dataclasses
import os
import random
import subprocess
import time
import types

from faults import record
from support.program import driftwell

MAIN = "main"
COMMAND_TIMEOUT_S = 15
PIN_TIMEOUT_S = 25  # The pool waits up to 20 s for a pin's copies.
PIN_S = 3600
MAX_PINS = 12  # Well below the limits for a token.
MAX_RUNS = 5
FAILS_AT_ONCE = ["--external", "nfw:mass=8e12,scale=16"]  # The first kick is too large for the grid.


@dataclasses.dataclass(frozen=True)
class Run:
    """A run as its operator knows it."""
    name: str
    parent: "Run | None" = None
    first_step: int = 0
    last_step: int | None = None

    def origin_of(self, step):
        return self.parent.origin_of(step) if step < self.first_step else self


class Desk:
    """What the actors share: the living runs, the pins, and ways to ask any server that leave a record."""

    def __init__(self, stage, keep_every):
        self.stage, self.keep_every = stage, keep_every
        self.runs = {MAIN: Run(MAIN)}
        self.pins = []  # (run, step), confirmed or not.
        self.confirmed_pins = set()
        self.used_steps = set()  # No number is pinned twice, so that a late release cannot end a later pin.
        os.environ.update(DRIFTWELL_TOKEN=stage.pool.token, DRIFTWELL_KEY=str(stage.pool.dir))
        self._recorder = record.Recorder(types.SimpleNamespace(out=stage.out / "clients-actors.jsonl", ca=None))

    def any_url(self):
        return random.choice(self.stage.machines).url

    def ask(self, kind, path, run=None, keep=record.keep_json, url=None, **options):
        return self._recorder.ask("actor", url or self.any_url(), kind, path, keep, run, **options)[0]

    def insist(self, kind, path, run=None, **options):
        """Asks one server after another, until one gives an answer or a final refusal."""
        def final():
            exchange = self.ask(kind, path, run, **options)
            return exchange["status"] not in record.UNAVAILABLE and exchange

        return self.stage.expect(final, f"an answer to {path} of run {run}")

    def exists(self, name):
        return self.insist("status", "/v1/status", name, keep=record.keep_status)["status"] == 200

    def listed(self):
        return {run["name"]: run for run in self.insist("runs", "/v1/runs", keep=record.keep_runs)["answer"]}

    def newest_step(self, run):
        return self.stage.pool.step if run.name == MAIN else run.last_step

    def command(self, *arguments, is_done=lambda: False, timeout_s=COMMAND_TIMEOUT_S, env=None):
        """Gives a command to one server after another. After a failure, `is_done` says if it took effect anyway."""
        attempts = []

        def attempt():
            attempts.append(record.now())
            try:
                done = driftwell(*arguments, "--pool", self.any_url(), check=False, timeout_s=timeout_s, env=env)
                status, said = done.returncode, done.stderr[-400:]
            except subprocess.TimeoutExpired:
                status, said = None, ""
            self.stage.note("command", arguments=arguments, sent=attempts[-1], attempt=len(attempts), status=status,
                            said=said)
            return status == 0 or is_done() or time.sleep(0.5)

        self.stage.expect(attempt, f"`{' '.join(map(str, arguments))}` to succeed")

    def pin(self, run, step, kind="pin"):
        """A request of the kind "replay" pins the step too."""
        self.used_steps.add(step)
        if (run, step) not in self.pins:
            self.pins.append((run, step))
        path = f"/v1/steps/{step}/{kind}?seconds={PIN_S}"
        exchange = self.ask(kind, path, run.name, method="POST", timeout_s=PIN_TIMEOUT_S)
        if exchange["status"] in (200, 202):
            self.confirmed_pins.add((run, step))
        return exchange

    def read(self, name, step):
        return self.insist("everything", f"/v1/steps/{step}/particles?format=npy", name, keep=record.keep_records)


class Actor:
    """Goes through its actions again and again, each time in another order."""

    def __init__(self, desk):
        self.desk, self.stage = desk, desk.stage
        self.random = random.Random(desk.stage.random.random())

    def actions(self):
        raise NotImplementedError

    def rest(self):
        raise NotImplementedError

    def work(self, stopping):
        """Returns once `stopping` is set and every action has had a turn."""
        has_done_all = False
        while True:
            for action in self.random.sample(self.actions(), len(self.actions())):
                if has_done_all and stopping.is_set():
                    return
                self.stage.note("action", name=action.__name__)
                action()
                self.rest()
            has_done_all = True


class Operator(Actor):
    def __init__(self, desk, model, physics):
        super().__init__(desk)
        self.model, self.physics, self.submitted = model, physics, 0
        self.with_a_share = set()

    def actions(self):
        return [self.add_run, self.add_branch, self.delete_a_parent, self.delete_any, self.replace_by_branch,
                self.replace_by_failing_run]

    def rest(self):
        while len(self.desk.runs) > MAX_RUNS:
            self.delete_any()
        for _ in range(self.random.randint(2, 6)):
            # A pause that had timed out may arrive late, through a server that was frozen.
            if self.desk.listed()[MAIN]["stage"] == "paused":
                self.desk.command("resume", "--run", MAIN)
            time.sleep(1)

    def add_run(self):
        ic = f"{self.model},seed={self.random.randrange(1000)}"
        flags = ["--ic", ic, *self.physics, "--keep-every", self.desk.keep_every, "--balance", "scrambled"]
        return self.finish(self.submit(None, 0, flags, ic=ic, physics=self.physics))

    def add_branch(self):
        return self.finish(self.submit_branch(self.random.choice(list(self.desk.runs.values()))))

    def delete_a_parent(self):
        """Its branch may have finished, or may still be waiting for its turn."""
        parent = self.side_run()
        branch = self.submit_branch(parent)
        if self.random.random() < 0.5:
            self.finish(branch)
        self.delete(parent)
        self.finish(branch)

    def delete_any(self):
        self.delete(self.side_run())

    def replace_by_branch(self):
        old = self.side_run()
        new = self.submit_branch(old, replaces=old.name)
        time.sleep(self.random.uniform(1, 3))  # The old run must stay while the new one waits.
        self.finish(new)
        del self.desk.runs[old.name]
        self.stage.expect(lambda: not self.desk.exists(old.name), f"run {old.name} to be replaced")
        self.stage.note("deleted", name=old.name)

    def replace_by_failing_run(self):
        old = self.side_run()
        new = self.submit_branch(old, replaces=old.name, fails=True)
        # Its physics needs another grid, so its first step is an upload. That is blocked while both holders are away.
        self.give_turn(new, "failed", "blocked")
        self.desk.read(old.name, old.last_step)
        self.delete(new)

    def side_run(self):
        """Any but the main run."""
        others = [run for run in self.desk.runs.values() if run.name != MAIN]
        return self.random.choice(others) if others else self.add_branch()

    def submit_branch(self, parent, replaces=None, fails=False):
        later = range(parent.first_step + 1, self.desk.newest_step(parent) + 1)
        step = self.random.choice([step for step in later if step % self.desk.keep_every == 0] or [parent.first_step])
        physics = FAILS_AT_ONCE if fails else ["--softening", round(self.random.uniform(0.3, 0.6), 2)]
        flags = ["--branch", step, "--run", parent.name, *physics, *(["--replace"] if replaces else [])]
        return self.submit(parent, step, flags, physics=physics, replaces=replaces, fails=fails)

    def submit(self, parent, first_step, flags, **details):
        self.submitted += 1
        length = self.desk.keep_every + self.random.randint(1, self.desk.keep_every)
        run = Run(f"side-{self.submitted}", parent, first_step, first_step + length)
        if self.submitted % 3 == 0:
            flags = [*flags, "--share", 0.4]
            self.with_a_share.add(run.name)
        self.stage.note("submit", name=run.name, parent=parent and parent.name, first_step=first_step, **details)
        self.desk.command("submit", "--name", run.name, "--steps", run.last_step, *flags,
                          is_done=lambda: self.desk.exists(run.name))
        self.stage.note("submitted", name=run.name)
        return run

    def give_turn(self, run, *wanted_stages):
        def has_ended():
            time.sleep(0.2)
            return self.desk.listed().get(run.name, {}).get("stage") in wanted_stages

        if run.name in self.with_a_share:
            self.stage.expect(has_ended, f"run {run.name} to be {' or '.join(wanted_stages)} beside the main run")
        elif not has_ended():
            self.desk.command("pause", "--run", MAIN)
            self.stage.expect(has_ended, f"run {run.name} to be {' or '.join(wanted_stages)}")
            self.desk.command("resume", "--run", MAIN)

    def finish(self, run):
        self.give_turn(run, "finished")
        self.desk.runs[run.name] = run
        return run

    def delete(self, run):
        self.desk.runs.pop(run.name, None)
        self.stage.note("delete", name=run.name)
        self.desk.command("delete", run.name, is_done=lambda: not self.desk.exists(run.name))
        self.stage.note("deleted", name=run.name)


class Researcher(Actor):
    def actions(self):
        return [self.pin_recent_step, self.pin_recent_step, self.replay_any_step, self.replay_any_step,
                self.release_a_pin]

    def rest(self):
        while len(self.desk.pins) > MAX_PINS:
            self.release_a_pin()
        for run, step in self.random.sample(self.desk.pins, min(2, len(self.desk.pins))):
            self.desk.ask("sums", f"/v1/steps/{step}/sums", run.name)
        time.sleep(self.random.uniform(0.5, 3))

    def unused_step(self, first, last):
        steps = [step for step in range(max(first, 0), last + 1) if step not in self.desk.used_steps]
        return self.random.choice(steps) if steps else None

    def pin_recent_step(self):
        run = self.random.choice([self.desk.runs[MAIN], *self.desk.runs.values()])
        newest = self.desk.newest_step(run)
        if (step := self.unused_step(newest - 30, newest)) is not None:
            self.desk.pin(run, step)

    def release_a_pin(self):
        if self.desk.pins:
            run, step = self.desk.pins.pop(self.random.randrange(len(self.desk.pins)))
            self.desk.insist("unpin", f"/v1/steps/{step}/pin", run.name, method="DELETE", keep=record.keep_hash)

    def replay_any_step(self):
        """Prefers a step that is no longer stored. Returns whether one had to be recomputed."""
        run = self.random.choice(list(self.desk.runs.values()))
        for _ in range(10):
            step = self.unused_step(0, self.desk.newest_step(run))
            if step is None:
                return False
            if self.desk.ask("progress", f"/v1/steps/{step}/replay", run.name)["status"] == 410:
                break
        asked = self.desk.pin(run, step, "replay")
        if asked["status"] != 202:
            return False

        def has_ended():
            time.sleep(0.2)
            self.desk.ask("sums", f"/v1/steps/{step}/sums", run.name)
            progress = self.desk.insist("progress", f"/v1/steps/{step}/replay", run.name)
            return progress.get("answer", {}).get("stage") != "computing"

        self.stage.expect(has_ended, f"the replay of step {step} of run {run.name} to end")
        self.desk.insist("commit", f"/v1/steps/{step}", run.name)
        return self.desk.read(run.name, step)["status"] == 200 and asked["answer"]["steps"] > 0
