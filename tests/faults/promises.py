"""The promises, as checks on a History. Each check yields one verdict for each thing that it examines: None if the
promise held, and otherwise a complaint."""

import collections
import math
import tempfile
from pathlib import Path

import numpy as np

from faults import disks
from faults.history import Timeline, asked_step, told_step
from faults.reference import read_particles
from support.program import driftwell

STEP_STAYS_S = 30
# A step that a majority had stored before a cut may be shown after it. So a side without a majority is held to what
# anyone had shown this long after the cut, plus the steps that can be in flight.
CUT_SETTLES_S = 2
STEPS_IN_FLIGHT = 4
REFUSALS = {404, 410, 429, 503}
# An export reads every disk, so in a larger pool it is tried once. The checker's own reader still leaves out each.
MAX_MACHINES_FOR_ALL_EXPORTS = 16


def describe(exchange):
    run = f" of run {exchange['run']}" if "run" in exchange else ""
    return f"{exchange['url']}{exchange['path'][:90]}{run} at {exchange['sent']:.2f}"


def denial(exchange):
    """A complaint, if the server said that what was asked for is unknown or gone."""
    denied = exchange["status"] in (404, 410)
    return f"{describe(exchange)} got {exchange['status']}: {exchange['error']}" if denied else None


def summaries(history):
    """(where, {step, n, digest}) for every printed line, status and entry of the history."""
    yield from ((f"the line for step {commit['step']}", commit) for commit in history.commits)
    for answer in history.answers:
        if answer["kind"] in ("status", "history"):
            entries = answer["answer"] if answer["kind"] == "history" else [answer["answer"]]
            yield from ((describe(answer), entry) for entry in entries)


def every_step_has_n(history, truth):
    for where, summary in summaries(history):
        yield None if summary["n"] == truth[0]["n"] else f"{where} has {summary['n']} particles"


def digests_match(history, truth):
    for where, summary in summaries(history):
        wanted = truth[summary["step"]]["digest"]
        yield None if summary["digest"] == wanted else f"{where} has digest {summary['digest']}, not {wanted}"


def energies_match(history, truth):
    for where, summary in summaries(history):
        if "energy" in summary:
            wanted = truth[summary["step"]].get("energy")
            yield None if summary["energy"] == wanted else f"{where} has energy {summary['energy']}, not {wanted}"


def times_match(history, truth):
    for where, summary in summaries(history):
        if "time" in summary:
            wanted = truth[summary["step"]].get("time", math.nan)
            is_right = math.isclose(summary["time"], wanted, rel_tol=1e-9, abs_tol=1e-12)
            yield None if is_right else f"{where} has the time {summary['time']}, not {wanted}"


def answers_never_vary(history):
    """Whoever is asked, and whoever holds the slices. A subsample has the same IDs in every step."""
    first = {}
    for answer in history.answers:
        if answer["kind"] not in ("status", "history"):
            question = (None if answer["kind"] == "subsample" else answer["step"], answer["path"].rpartition("/")[2])
            earlier = first.setdefault(question, answer)
            if earlier is not answer:
                same = all(earlier.get(content) == answer.get(content) for content in ("answer", "sha256"))
                yield None if same else f"{describe(answer)} differs from {describe(earlier)}"


def lines_come_once_and_in_order(history):
    for before, after in zip(history.commits, history.commits[1:]):
        yield None if after["step"] == before["step"] + 1 else f"step {after['step']} follows {before['step']}"


def never_backward(answers, group_by):
    """Within a group, no answer is older than one that had arrived before it was asked for."""
    groups = collections.defaultdict(list)
    for answer in answers:
        groups[answer[group_by]].append(answer)
    for group in groups.values():
        seen = Timeline((answer["got"], told_step(answer)) for answer in group)
        for answer in group:
            step, before = told_step(answer), seen.newest_at(answer["sent"] - 1e-6)
            yield None if step >= before else f"{describe(answer)} gave step {step} after step {before}"


def no_server_goes_back(history):
    return never_backward([answer for answer in history.answers if answer["kind"] == "status"], "url")


def latest_never_goes_back(history):
    return never_backward([answer for answer in history.answers if "/latest/" in answer["path"]], "client")


def answers_name_their_step(history):
    for exchange in history.exchanges:
        if exchange["status"] == 200 and "malformed" in exchange:
            yield f"{describe(exchange)} is malformed: {exchange['malformed']}"
        elif exchange["status"] == 200 and exchange["path"].startswith("/v1/steps/"):
            step = exchange.get("step")
            right = step is not None and asked_step(exchange) in (None, step)
            yield None if right else f"{describe(exchange)} names step {step}"


def refusals_are_documented(history):
    for exchange in history.exchanges:
        if exchange["status"] not in (0, 200):
            known = exchange["status"] in REFUSALS
            yield None if known else f"{describe(exchange)} got {exchange['status']}: {exchange['error']}"


def named_steps_stay(history, first_step):
    """For 30 s after a step is named, it may be unavailable, but no server may say that it is unknown or gone."""
    naming = collections.defaultdict(list)
    for answer in history.answers:
        # Until a branch has begun, its history ends with an old commit of its parent. That names no step.
        if answer["kind"] != "history" or told_step(answer) >= first_step:
            naming[told_step(answer)].append(answer)
    for exchange in history.exchanges:
        if any(answer["got"] < exchange["sent"] and exchange["got"] < answer["sent"] + STEP_STAYS_S
               for answer in naming.get(asked_step(exchange), [])):
            yield denial(exchange)


def committed_steps_are_known(history):
    """Once a step has been shown, no server may say that it is not committed, or that there is no latest step."""
    # A branch answers for its parent's steps before it has one of its own.
    begun_at = min((answer["got"] for answer in history.answers
                    if answer["kind"] == "status" or "/latest/" in answer["path"]), default=math.inf)
    for exchange in history.exchanges:
        newest, asked = history.shown.newest_at(exchange["sent"] - 1e-6), asked_step(exchange)
        if begun_at < exchange["sent"] and "/latest/" in exchange["path"]:
            yield denial(exchange)
        elif asked is not None and asked <= newest:
            yield denial(exchange) if exchange["status"] == 404 else None


def minorities_stop(history):
    """Only an answer that names a step is evidence, and each cut must have some."""
    for cut in history.events("no majority"):
        limit = history.shown.newest_at(cut["since"] + CUT_SETTLES_S) + STEPS_IN_FLIGHT
        during = [answer for answer in history.answers
                  if answer["url"] in cut["urls"] and cut["since"] < answer["sent"] and answer["got"] < cut["at"]]
        if not during:
            yield f"no server without a majority told its step during the cut from {cut['since']:.2f}"
        for answer in during:
            step = told_step(answer)
            yield None if step <= limit else f"{describe(answer)} gave step {step} with no majority since {limit}"


def nothing_stalled(history):
    yield from (None for _ in history.events("repaired"))
    yield from (stall["what"] for stall in history.events("stall"))


def machines_in(folder):
    """Each folder in it is a server's, and is named SERVER, or SERVER@MACHINE if it shares a machine."""
    machines = collections.defaultdict(list)
    for server in sorted(folder.iterdir()):
        machines[server.name.rpartition("@")[2]].append(server)
    return list(machines.values())


def two_machines_hold(machines, step, particles, physics):
    """`machines` has, for each machine, the folders of its servers."""
    holdings = {folder: disks.Disk(folder).slices(step, physics) for folders in machines for folder in folders}
    for absent in machines:
        whole = disks.holds_whole([slices for folder, slices in holdings.items() if folder not in absent], particles)
        yield None if whole else f"step {step} was shown, but is not whole without {absent}"


def export_needs_no_one_machine(machines, step, particles, flags=()):
    for absent in machines if len(machines) <= MAX_MACHINES_FOR_ALL_EXPORTS else machines[:1]:
        with tempfile.TemporaryDirectory() as name:
            run, out = Path(name) / "run", Path(name) / "out.hdf5"
            (run / "servers").mkdir(parents=True)
            for folder in (folder for folders in machines for folder in folders if folder not in absent):
                (run / "servers" / folder.name).symlink_to(folder.resolve())
            done = driftwell("export", "--from", run, "--step", step, "--out", out, *flags, check=False)
            right = done.returncode == 0 and np.array_equal(read_particles(out), particles)
            yield None if right else f"step {step} without {absent}: {done.stderr.strip() or 'other particles'}"
