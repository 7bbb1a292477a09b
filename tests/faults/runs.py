"""The runs of a record of operations.py: where each came from, when it had to exist, and what its true steps are."""

import collections
import functools
import math
import tempfile
from pathlib import Path

from faults import reference
from faults.history import MANAGEMENT_KINDS

NO_SUCH_STEP = {"n": None, "digest": None}


class Run:
    """It must exist from `submitted_at` until `may_go_at`, and is gone by `gone_at`."""

    def __init__(self, name, physics, ic=None, parent=None, first_step=0, replaces=None, fails=False):
        self.name, self.physics, self.ic, self.parent, self.first_step = name, physics, ic, parent, first_step
        self.replaces, self.fails = replaces, fails
        self.submitted_at = self.may_go_at = self.gone_at = math.inf
        self.history = None  # What clients asked about its steps.
        self.truth = collections.defaultdict(lambda: NO_SUCH_STEP)  # The line of `evolve` for each step.

    def origin_of(self, step):
        """The run whose own step this is. A branch has its own first step, which may lie on another grid."""
        return self.parent.origin_of(step) if step < self.first_step else self

    def must_exist_for(self, exchange):
        return self.submitted_at < exchange["sent"] and exchange["got"] < self.may_go_at


def _keep(key, particles, physics):
    yield key, (particles, physics)


class Runs:
    def __init__(self, history, ic, flags):
        operator = history.events("operator")[0]
        self.history, self.keep_every = history, operator["keep_every"]
        self.main = Run(operator["main_run"], flags, ic)
        self.main.submitted_at = 0
        self.by_name = {self.main.name: self.main}
        self.particles = {}  # (run, step): (particles, physics), for the steps that `compute_truth` was asked to keep.
        for event in history.events("submit"):
            self.by_name[event["name"]] = Run(
                event["name"], event["physics"], event.get("ic"), self.by_name.get(event["parent"]),
                event["first_step"], self.by_name.get(event.get("replaces")), event.get("fails", False))
            if event.get("replaces") and not event["fails"]:
                self.by_name[event["replaces"]].may_go_at = event["at"]
        for name, field in ("submitted", "submitted_at"), ("delete", "may_go_at"), ("deleted", "gone_at"):
            for event in history.events(name):
                setattr(self.by_name[event["name"]], field, event["at"])
        for run in self:
            # Once a run may be gone, so may its steps. Whatever it still answers must be right.
            run.history = history.part([
                exchange for exchange in history.exchanges
                if exchange.get("run") == run.name and exchange["kind"] not in MANAGEMENT_KINDS
                and (exchange["status"] not in (404, 410) or exchange["got"] < run.may_go_at)], run is self.main)

    def __iter__(self):
        """Parents come before their branches."""
        return iter(self.by_name.values())

    def asked(self, *kinds):
        """(run, exchange) for the requests of these kinds, or of all, that were about a run."""
        return [(self.by_name[exchange["run"]], exchange) for exchange in self.history.exchanges
                if exchange.get("run") in self.by_name and (not kinds or exchange["kind"] in kinds)]

    def digests(self):
        """(exchange, run, step, digest) for each digest in a list of runs, a run's record or a step's."""
        for exchange in self.history.exchanges:
            if exchange["kind"] == "runs":
                yield from ((exchange, self.by_name[listed["name"]], listed["step"], listed["digest"])
                            for listed in exchange.get("answer", []) if listed["step"] is not None)
        for run, exchange in self.asked("record", "commit", "pin"):
            if answer := exchange.get("answer"):
                pairs = answer["digests"] if exchange["kind"] == "record" else [(answer["step"], answer["digest"])]
                yield from ((exchange, run, step, digest) for step, digest in pairs)

    def compute_truth(self, tasks, kept):
        """Evolves each run from its model, or from its parent's step. `tasks` maps runs to tasks for reference.replay,
        and all that those yield is returned. The particles of the (run, step) pairs in `kept` are kept."""
        by_origin = collections.defaultdict(lambda: collections.defaultdict(list))
        for run, by_step in tasks.items():
            for step, each in by_step.items():
                by_origin[run.origin_of(step)][step] += each
        for run, step in kept:
            by_origin[run.origin_of(step)][step].append(functools.partial(_keep, (run.name, step)))
        last_steps = {run: max(run.first_step, run.history.last_step, *by_origin[run]) for run in self}
        branches = [run for run in self if run.parent]
        for run, step in [*((run, step) for _, run, step, _ in self.digests()),
                          *((branch.parent, branch.first_step) for branch in branches)]:
            last_steps[run] = max(last_steps[run], step)

        results = []
        with tempfile.TemporaryDirectory() as folder:
            starts = {branch: Path(folder, f"{branch.parent.name}-{branch.first_step}.hdf5") for branch in branches}
            for run in self:
                saves = {branch.first_step - run.first_step: path for branch, path in starts.items()
                         if branch.parent is run}
                lines, judged = reference.replay(
                    run.ic or starts[run], run.physics, 0 if run.fails else last_steps[run] - run.first_step,
                    {step - run.first_step: each for step, each in by_origin[run].items()}, saves)
                run.truth.update(enumerate(lines, run.first_step))
                if run.parent:
                    # On the same grid, the first step is the parent's, with the energy that was measured there.
                    is_same = run.truth[run.first_step]["digest"] == run.parent.truth[run.first_step]["digest"]
                    run.truth.update((step, run.parent.truth[step]) for step in range(run.first_step + is_same))
                results += judged
        self.particles = {(self.by_name[key[0]], key[1]): value for key, value in results if isinstance(key, tuple)}
        return [(promise, verdict) for promise, verdict in results if isinstance(promise, str)]
