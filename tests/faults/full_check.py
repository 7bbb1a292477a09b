#!/usr/bin/python3
"""Checks a record with check.py, and then against the further promises of tests/promises.md, by their numbers.

    tests/faults/full_check.py FOLDER

It takes any record of campaign.py or operations.py. One of `full_campaign.py --extra` gives it the most to check.
It exits with 1 if either checker finds a broken promise. All complaints are also saved in FOLDER/findings.json.
"""

import bisect
import collections
import functools
import hashlib
import json
import math
import re
import statistics
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import answers, check, disks, groups, reference
from faults.further_clients import step_of_snapshot
from faults.history import History, Timeline, asked_step, read_lines
from faults.promises import STEP_STAYS_S
from faults.record import UNAVAILABLE

COMMANDS = ("issue", "revoke", "export", "query", "pause")
FEW_STEPS = 8  # "The few steps that are under way at a pause".
HEALS_S = 30  # So long after a fault's repair, the pool counts as healthy.
NOTICES_CUT_S = 2.5
STALE_STATUS_S = 20 + 2  # The promise, and the time in which a server still hears a leader that has been cut off with it.
WORKER_FAULTS = {"kill_worker", "pause_worker"}
ONE_SERVERS_FAULTS = WORKER_FAULTS | {"kill_leader", "pause_leader", "cut_off_leader"}
SMALL_RUN = 200_000
OTHER_BOUNDED_FAULTS = {"kill_leader", "cut_voters_power", "cut_leaders_power", "cut_labs_power", "pause_leader",
                        "pause_leaders_lab", "cut_off_leader", "cut_off_lab", "pause_leaders_in_turn", "kill_one_voter",
                        "return_on_empty_disk", "return_on_damaged_disk", "break_disk", "fill_disk", "fill_leaders_disk",
                        "hang_workers_compute_thread", "hang_leaders_compute_thread", "hang_leaders_planning_thread",
                        "hang_any_thread", "hang_leaders_disk", "hang_disk_again_and_again"}


def tell(line):
    what = f"{line['url']}{line['path'][:70]}" if "path" in line else line.get("what") or " ".join(line.get("arguments", [line["kind"]])[:3])
    said = line.get("error") or line.get("said") or ""
    return f"{what} at {line['sent']:.2f}: {line.get('status', line.get('raised', line.get('exit', '')))} {said[:130].strip()}"


# Answers against the particles of their step.

def spline(particles, point, physics, own_softening):
    """The offsets of all particles from a point, and the factors of their potential and of their pull."""
    offsets = particles["position"] - point
    r = np.maximum(np.linalg.norm(offsets, axis=1), 1e-300)
    h = 2.8 * np.maximum(np.array(physics["Softening"])[particles["type"]], own_softening)
    u = np.clip(r / h, 1e-30, 1)
    inner, outer = u < 0.5, r >= h
    potential = np.where(inner, -2.8 + u**2 * (16 / 3 + u**2 * (6.4 * u - 9.6)),
                         -3.2 + 1 / (15 * u) + u**2 * (32 / 3 + u * (-16 + u * (9.6 - 32 / 15 * u)))) / h
    pull = np.where(inner, 32 / 3 + u**2 * (32 * u - 38.4), 64 / 3 - 48 * u + 38.4 * u**2 - 32 / 3 * u**3 - 1 / (15 * u**3)) / h**3
    far = np.maximum(r, h)
    mass = physics["G"] * particles["mass"]
    return offsets, mass * np.where(outer, -1 / far, potential), mass * np.where(outer, far**-3.0, pull)


def gravity_of(kind, query, answer, particles, physics):
    """Some numbers of the answer, what they should be, and by how much each may differ."""
    if kind == "field":
        fields = [spline(particles, point, physics, 0) for point in np.reshape(answers.numbers(query["points"]), (-1, 3))]
        right = np.array([[*pull @ offsets, potential.sum()] for offsets, potential, pull in fields])
        tolerance = 1e-3 * np.array([np.abs(right[:, :3]).max()] * 3 + [np.abs(right[:, 3]).min()])
        return np.column_stack([answer["acceleration"], answer["potential"]]), right, tolerance
    if kind == "expansion":
        radii = np.linalg.norm(particles["position"] - answers.numbers(query["centre"]), axis=1)
        right = 6 * np.sum(particles["mass"] / (1 + radii / float(query["scale"])))  # The first coefficient.
        return answer["cos_coefficients"][0][0][0], right, 1e-10 * right
    own, others = (particles[(particles["id"] == int(query["ids"])) == wanted] for wanted in (True, False))
    potential = spline(others, own["position"][0], physics, physics["Softening"][own["type"][0]])[1].sum()
    observer = np.add(answers.numbers(query["centre"]), answers.numbers(query["observer"])[:3])
    right = [potential + np.sum(own["velocity"]**2) / 2, np.linalg.norm(own["position"] - observer)]
    return answer["mean_energy"] + answer["mean_distance"], right, np.array([-0.01 * potential, 1e-8])


def judge_line(line, sample_ids, particles, physics):
    kind, answer = line["kind"], line.get("answer")
    query = answers.parameters(line) if "path" in line else {}
    if kind in ("sums", "query"):
        return "P48 sums are right", answers.judge_sums(line, query, particles)
    if kind in ("cutout", "everything", "posted"):
        query.update({"ids": ",".join(map(str, line["asked_ids"]))} if kind == "posted" else {})
        return ("P75 a replayed step has its original bits" if kind == "everything" else "P45 cutouts are right",
                answers.judge_records(line, query, particles))
    if kind == "nearest":
        distances = np.linalg.norm(particles["position"] - answers.numbers(query["centre"]), axis=1)
        wanted = particles[np.argsort(distances, kind="stable")[:int(query["count"])]]
        is_right = answer["ids"] == wanted["id"].tolist() and np.array_equal(answer["coordinates"], wanted["position"])
        return "P50 nearest is right", None if is_right else "other particles"
    if kind == "potential":
        worst = 0
        for particle, got in zip(answers.select(query, particles), answer["potential"], strict=True):
            others = particles[particles["id"] != particle["id"]]
            worst = max(worst, abs(got / spline(others, particle["position"], physics, physics["Softening"][particle["type"]])[1].sum() - 1))
        return "P51 potentials and rotation curves are right", None if worst < 0.01 else f"an error of {worst:.3g}"
    if kind == "rotation":
        pulls = []
        for radius in answer["radii"]:
            outward = np.array([[math.cos(k * math.pi / 4), math.sin(k * math.pi / 4), 0] for k in range(8)])
            fields = [spline(particles, answers.numbers(query["centre"]) + radius * way, physics, 0) for way in outward]
            pulls.append(-np.mean([(pull @ offsets) @ way for (offsets, _, pull), way in zip(fields, outward)]))
        is_right = np.allclose(answer["inward_acceleration"], pulls, rtol=0, atol=1e-3 * np.abs(pulls).max())
        return "P51 potentials and rotation curves are right", None if is_right else f"{answer['inward_acceleration']}, not {pulls}"
    if kind in ("field", "energy", "expansion"):
        found, right, tolerance = gravity_of(kind, query, answer, particles, physics)
        is_right = np.allclose(found, right, rtol=0, atol=tolerance)
        return "P51 potentials and rotation curves are right", None if is_right else f"{found}, not {right}"
    if kind == "rough":
        promise = "P52 a sampled picture says so, and is right"
        if answer["sample"] != float(line.get("sample_header", 1)):
            return promise, "the header and the body differ"
        if answer["sample"] != 1:
            particles = particles[np.isin(particles["id"], sample_ids)].copy()
            particles["mass"] *= 64
        return promise, answers.judge_projection(line, query, particles)
    if kind == "row":
        query = answers.parameters({"path": line["what"]})
        return "P140 each row of a series is right", answers.JUDGES[query["query"]](line, query, particles)
    if kind == "membership":
        return groups.MEMBERS, groups.judge_members(line, particles)
    if kind == "kept tracks":
        return "P53 tracks are right", answers.judge_tracks(line, query, particles)
    if kind in ("export", "snapshot"):
        return ("P55 an export from a live pool is whole" if kind == "export" else "P81 a listed snapshot is whole",
                None if line["sha256"] == hashlib.sha256(particles.tobytes()).hexdigest() else "other particles")
    energy = np.sum(particles["mass"] @ particles["velocity"] ** 2) / 2
    return "P106 Python's answers are right", None if abs(line["kinetic_energy"] / energy - 1) < 1e-10 else "another energy"


def task(line, sample_ids, particles, physics):
    try:
        promise, complaint = judge_line(line, sample_ids, particles, physics)
    except (KeyError, ValueError, TypeError) as error:
        promise, complaint = "P37 answers and refusals are well formed", repr(error)
    yield "+" + promise, complaint and f"{tell(line)} step {line['step']}: {complaint}"


def judge_labs(folder, labs, step, particles, physics):
    holdings = {server: disks.Disk(server).slices(step, physics) for server in folder.iterdir()}
    for lab in set(labs.values()):
        is_whole = disks.holds_whole([held for server, held in holdings.items() if labs[server.name] != lab], particles)
        yield "+P28 no lab holds all copies of a slice", None if is_whole else f"step {step} in {folder.name} needs {lab}"


JUDGED = {"sums", "query", "cutout", "everything", "posted", "nearest", "potential", "rotation", "rough", "kept tracks",
          "export", "snapshot", "python", "field", "energy", "expansion", "row", "membership"}


class Record:
    def __init__(self, folder):
        self.history = History(folder)
        self.extra = sorted(read_lines(Path(folder).glob("extra.jsonl")), key=lambda line: line["sent"])
        self.operator = (self.history.events("operator") or [None])[0]
        self.main = self.operator and self.operator["main_run"]
        self.options = (self.history.events("options") or [{}])[0]
        self.own = [line for line in self.extra if "path" in line]
        self.requests = sorted(self.history.exchanges + self.own, key=lambda line: line["sent"])
        self.of_main = [line for line in self.requests if line.get("run") == self.main and line["kind"] not in ("runs", "current")]
        self.shown = Timeline([(line["got"], step) for line in self.of_main if (step := self.newest_told(line, True)) is not None] +
                              [(commit["at"], commit["step"]) for commit in self.history.commits])
        self.final_at = min((line["sent"] for line in self.kind("final reading")), default=math.inf)
        self.settings = (self.kind("secrets") or [{}])[0]
        ends = [event["at"] for event in self.history.events("repaired")] + [math.inf]
        self.faults = [(fault["at"], end) for fault, end in zip(self.history.events("fault"), ends) if fault["name"] != "rest"]
        self.faults += [(-math.inf, event["at"]) for event in self.history.events("run")]  # Every server has just restarted.
        self.faults += [(event["at"], math.inf) for event in self.history.events("last outage")]
        self.is_thinned = any("thinned" in alert for line in self.kind("status") for alert in line.get("answer", {}).get("alerts", []))
        self.truth = None

    def kind(self, *kinds):
        return [line for line in self.extra if line["kind"] in kinds]

    def newest_told(self, line, or_any=False):
        """The main run's newest step by an answer that claims to tell it. With `or_any`, whichever step it shows."""
        answer = line.get("answer")
        if line["status"] != 200 or "malformed" in line:
            return None
        if line["kind"] in ("runs", "current"):
            return next((run["step"] for run in answer if self.main in (None, run["name"])), None)
        if line.get("run") != self.main:
            return None
        if line["kind"] in ("status", "trial"):
            return answer["step"]
        if line["kind"] == "steps" and isinstance(answer, dict):
            return answer["newest"]
        if line["kind"] == "record" and isinstance(answer, list):
            return answer[-1][0]
        if line["kind"] == "history" and answer and (or_any or "from=" not in line["path"]):
            return answer[-1]["step"]
        return line.get("step") if or_any or "/newest" in line["path"] or "/latest" in line["path"] else None

    def first_shown(self, step):
        index = bisect.bisect_left(self.shown.steps, step)
        return self.shown.times[index] if index < len(self.shown.times) else math.inf

    def was_healthy(self, line):
        return not any(start - 1 < line["got"] and line["sent"] < end + HEALS_S for start, end in self.faults)

    def add_tasks(self, tasks, last_step):
        tasks = collections.defaultdict(list, tasks)
        samples = [line["ids"] for line in self.kind("sample") if "sample=0.015625" in line["path"] and "ids" in line]
        for line in self.extra:
            if line["kind"] in JUDGED and line.get("step", math.inf) <= last_step and "malformed" not in line:
                if line["kind"] != "rough" or samples:
                    for step in line["answer"]["steps"][-2:] if line["kind"] == "kept tracks" else [line["step"]]:
                        tasks[step].append(functools.partial(task, {**line, "step": step}, samples[0] if line["kind"] == "rough" else None))
        for event in self.history.events("disks") if self.options else []:
            step = min(self.shown.newest_at(event["at"]), last_step)
            tasks[step].append(functools.partial(judge_labs, self.history.folder / event["folder"], self.options["labs"], step))
        return dict(tasks)


def denial(line):
    return tell(line) if line["status"] in (404, 410) else None


def restarts_catch_up(r):
    starts = collections.defaultdict(list)
    for event in r.history.events("start"):
        starts[event["url"]].append(event["at"])
    seen = collections.Counter()
    for line in r.requests:
        index = bisect.bisect(starts[line["url"]], line["sent"])
        step = r.newest_told(line)
        if line["kind"] == "status" and line["status"] == 200 and line.get("run") == r.main:
            step = -1 if step is None else step
        if index and step is not None and "/latest" not in line["path"]:
            owed = r.shown.newest_at(starts[line["url"]][index - 1])
            seen[line["url"], index] += 1
            if step < owed or seen[line["url"], index] <= 5:
                yield None if step >= owed else f"{tell(line)} gave step {step}, but {owed} was shown before it started"


def named_steps_stay(r, by_header):
    naming = collections.defaultdict(list)
    for line in r.of_main:
        if line["status"] == 200 and ("step" in line) == by_header and line["kind"] != "record":
            step = line["step"] if by_header else r.newest_told(line, True) if line["kind"] in ("status", "history") else None
            naming[step].append(line)
    naming.pop(None, None)
    for line in r.of_main:
        if line["kind"] not in ("progress", "unpin", "ended pin") and any(
                named["got"] < line["sent"] and line["got"] < named["sent"] + 30 for named in naming.get(asked_step(line), [])):
            has_no_room = line["status"] == 429 and "cannot be kept" in line["error"] and line["kind"] not in ("pin", "replay")
            yield tell(line) if has_no_room and by_header else denial(line)


def named_steps_are_given(r):
    """The other checks accept any number of 503s. A patient client gives up once servers that answered about `latest`
    have refused it a named step for the 30 s in which that can be asked for. Only a step that is being recomputed may
    take as long as the harness allows any recovery."""
    for line in r.kind("wait"):
        yield None if line["status"] not in UNAVAILABLE and line["unexplained_s"] <= STEP_STAYS_S else (
            f"step {line['waited_for']}, shown at {line['sent']:.2f}, was refused for {line['refused_s']} s: {line['error']}")


def nobody_waits_in_vain(r):
    """A client that insists may have to give up only if the run stood still for most of its wait."""
    for line in r.kind("gave up"):
        still_s = sum(max(min(start + length, line["got"]) - max(start, line["sent"]), 0)
                      for start, length in r.shown.gaps() if length > 5)
        yield None if still_s > (line["got"] - line["sent"]) / 2 else tell(line)


def a_healthy_pool_answers(r):
    """It may say that a series or a step is being computed. Clients give up after seconds, so only a 503 counts."""
    for line in r.own:
        if r.was_healthy(line) and line["kind"] not in ("series", "awaited series") and "replay_header" not in line:
            yield tell(line) if line["status"] == 503 else None


def commands_end_well(r):
    for line in r.kind(*COMMANDS):
        yield None if line["exit"] in ((0,) if r.was_healthy(line) else (0, 1, 2)) else tell(line)


def exports_outlive_one_fault(r):
    ends = [event["at"] for event in r.history.events("repaired")] + [math.inf]
    lesser = {(fault["at"], end) for fault, end in zip(r.history.events("fault"), ends) if fault["name"] in ONE_SERVERS_FAULTS}
    for line in r.kind("export"):
        met = {(start, end) for start, end in r.faults if start < line["got"] and line["sent"] < end + 10}
        if len(met) == 1 and met <= lesser:
            yield None if line["exit"] == 0 else tell(line)


def minorities_give_no_answer(r):
    for cut in r.history.events("no majority"):
        for line in r.requests:
            if line["url"] in cut["urls"] and cut["since"] + NOTICES_CUT_S < line["sent"] and line["got"] < cut["at"] and (
                    re.match("/v1/(steps|tracks|runs|record|series)", line["path"])):
                yield tell(line) if line["status"] in (200, 202, 404, 410) else None


def statuses_are_fresh(r):
    for line in r.of_main:
        if line["kind"] == "status" and (step := r.newest_told(line)) is not None:
            yield None if step >= r.shown.newest_at(line["sent"] - STALE_STATUS_S) else f"{tell(line)} gave step {step}"


def recent_steps_stay(r):
    """Only while no status of the minute around shows a disk that is half full."""
    tight = [line["sent"] for line in r.kind("status") if (line.get("answer", {}).get("fullest") or 0) > 0.5]
    for line in r.of_main if r.kind("status") else []:
        step = asked_step(line)
        if step is not None and line["kind"] not in ("progress", "unpin") and r.first_shown(step) < line["sent"] and (
                line["got"] < r.first_shown(step) + 42) and not any(abs(when - line["sent"]) < 60 for when in tight):
            yield denial(line)


def refusals_are_right(r):
    for line in r.own:
        step = asked_step(line)
        if line["status"] and line["kind"] not in ("trial", "trial pin", "default", "series look", "series deletion"):
            is_false = (line["status"] in (400, 401, 403, 409, 413) or line["status"] in (404, 410) and step is None or
                        line["status"] == 404 and step <= r.shown.newest_at(line["sent"]))
            yield tell(line) if is_false else None


def well_formed(r):
    for line in r.own:
        if line["status"]:
            is_bad = "malformed" in line or line["status"] in (429, 503) and "retry_after" not in line or line["status"] not in (
                200, 202, 400, 401, 403, 404, 409, 410, 413, 429, 503)
            yield f"{tell(line)} {line.get('malformed', '')}" if is_bad else None


def latest_answers(r):
    return [line for line in r.of_main if line["status"] == 200 and "step" in line and (
        "/latest" in line["path"] or line["kind"] == "kept tracks")]


def latest_never_goes_back(r):
    seen = Timeline((line["got"], line["step"]) for line in latest_answers(r))
    for line in latest_answers(r):
        before = seen.newest_at(line["sent"] - 1e-4)
        yield None if line["step"] >= before else f"{tell(line)} gave {line['step']} after {before}"


def lag_of(r, line):
    return line["sent"] - r.first_shown(line["step"] + 1)


def latest_is_fresh(r):
    """Healthy means that no fault was under way in the 15 s before."""
    faults = list(zip(r.history.events("fault"), r.history.events("repaired") + [{"at": math.inf}]))
    for line in latest_answers(r):
        if lag_of(r, line) <= 15 or not any(start["at"] < line["sent"] < end["at"] + 15 for start, end in faults):
            yield None if lag_of(r, line) <= 15 else f"{tell(line)} lags by {lag_of(r, line):.1f} s"


def latest_is_newest_in_a_small_run(r):
    """A server learns of a commit a moment after the first that shows it."""
    for line in latest_answers(r) if r.settings.get("particles", math.inf) < SMALL_RUN and not r.options.get("disk") else []:
        if line["client"] == "reader" and r.was_healthy(line):
            yield None if lag_of(r, line) <= 1 else f"{tell(line)} lags by {lag_of(r, line):.1f} s"


def latest_is_newest_at_rest(r):
    for line in latest_answers(r):
        if line["sent"] > r.final_at:
            yield None if line["step"] == r.shown.steps[-1] else f"{tell(line)} gave {line['step']}, not {r.shown.steps[-1]}"


def newest_is_newest(r):
    for line in r.extra:
        if line["kind"] == "steps" and (newest := r.newest_told(line)) is not None:
            line = {**line, "step": newest}
        if "step" in line and (line["kind"] in ("export", "steps") or "/newest" in line.get("path", "")):
            yield None if lag_of(r, line) < 1e-3 else (
                f"{tell(line)} gave {line['step']}, but {r.shown.newest_at(line['sent'])} had been shown, and the next {lag_of(r, line):.1f} s before")


def digests_are_true(r):
    for line in r.own:
        answer = line.get("answer")
        if answer and line.get("run") == r.main and line["kind"] in ("status", "commit", "pin", "history", "record"):
            pairs = answer if line["kind"] == "record" else [(each["step"], each["digest"]) for each in (answer if line["kind"] == "history" else [answer])]
            for step, digest in pairs:
                if digest is not None and step < len(r.truth):
                    yield None if digest == r.truth[step]["digest"] else f"{tell(line)} has another digest for step {step}"


def every_digest_stays(r):
    for line in r.kind("record"):
        if line["status"] == 200:
            lacking = [step for step, digest in line["answer"] if digest is None]
            is_short = line["sent"] > r.final_at and len(line["answer"]) != r.shown.steps[-1] + 1
            yield f"{tell(line)} lacks {len(lacking)} digests of {len(line['answer'])}: {lacking[:5]}" if lacking or is_short else None


def samples_are_nested(r):
    first = {}
    for line in r.kind("sample"):
        if "ids" in line:
            share = float(answers.parameters(line)["sample"])
            is_right = first.setdefault(share, line["ids"]) == line["ids"] and all(
                set(ids) <= set(line["ids"]) for smaller, ids in first.items() if smaller < share)
            yield None if is_right else tell(line)


def samples_have_their_share(r):
    for line in r.kind("sample") if "particles" in r.settings else []:
        if "ids" in line:
            expected = float(answers.parameters(line)["sample"]) * r.settings["particles"]
            yield None if abs(len(line["ids"]) - expected) < 5 * expected**0.5 + 2 else f"{tell(line)} has {len(line['ids'])}"


def forces_are_checked(r):
    for line in r.kind("forces"):
        if line["status"] in (200, 403):
            is_right = line["status"] == 403 if line["client"] == "reader" else line["status"] == 200 and line["median_error"] < 1e-3
            yield None if is_right else f"{tell(line)} {line['median_error']}"


def cutouts_are_sorted(r):
    for line in r.own:
        if "is_sorted" in line:
            yield None if (line["is_sorted"] or line["count"] > 200_000) and int(line.get("count_header", -1)) == line["count"] else tell(line)


def answers_never_vary(r):
    first = {}
    for line in r.kind("bound", "groups", "catalogue", "rotation", "field", "energy", "expansion"):
        if line["status"] == 200 and (earlier := first.setdefault((line["step"], line["path"].rpartition("/")[2]), line)) is not line:
            yield None if all(earlier.get(key) == line.get(key) for key in ("answer", "sha256")) else tell(line)


def series_are_never_lost(r):
    """`nobody_waits_in_vain` judges how long one that is awaited may answer 503."""
    for line in r.kind("series") + [line for line in r.kind("awaited series") if line["status"] not in UNAVAILABLE]:
        steps = list(range(line["ordered"]["from"], line["ordered"]["to"] + 1, line["ordered"]["every"]))
        found = [row["step"] for row in line.get("answer", {}).get("rows", [])]
        if "partial" in line["path"]:
            yield None if line["status"] in (0, 200, 429, 503) and set(found) <= set(steps) else tell(line)
        else:
            yield None if found == steps else tell(line)


def series_are_known(r):
    for line in r.kind("series list", "series look"):
        if line["status"] not in UNAVAILABLE:
            is_known = line["status"] == 200 and (
                line["kind"] == "series look" or any(listed["id"] == line["series"] for listed in line["answer"]["series"]))
            yield None if is_known == line["exists"] else f"{tell(line)} is wrong about series {line['series']}"


def equal_orders_give_one_series(r):
    names = {}
    for line in r.kind("series order"):
        if line["status"] == 202:
            yield None if names.setdefault((line["client"], line["path"]), line["answer"]["id"]) == line["answer"]["id"] else tell(line)


def runs_are_named(r):
    """A server that has not caught up cannot know the run, and a refusal of the token comes before the run is chosen."""
    ids = set()
    for line in r.own:
        if line["status"] in (200, 202, 404, 410) and line["kind"] not in ("runs", "current", "default"):
            ids.add(line.get("run_id"))
            yield None if len(ids) == 1 and "run_id" in line and r.main in (None, line.get("named_run")) else tell(line)


def spans_of_pins(r, after_release):
    """Maps steps to the times from which and until which they must stay."""
    releases = collections.defaultdict(lambda: math.inf)
    for line in r.kind("unpin"):
        if line["client"] == "pinner":
            releases[asked_step(line)] = min(releases[asked_step(line)], line["sent"])
    spans = collections.defaultdict(list)
    for pin in r.kind("pin"):
        if pin["status"] == 200:
            release, end = releases[pin["step"]], pin["sent"] + int(answers.parameters(pin)["seconds"])
            spans[pin["step"]].append((release, min(release + 42, end)) if after_release else (pin["got"], min(end, release)))
    return spans


def pins_are_listed(r):
    spans = spans_of_pins(r, False)
    for line in r.kind("steps"):
        for step, each in spans.items() if line["status"] == 200 else []:
            if any(start < line["sent"] and line["got"] < end for start, end in each):
                yield None if step in line["answer"]["pinned"] else f"{tell(line)} lacks the pin of step {step}"


def kept_steps_are_listed(r):
    for line in r.kind("steps") if r.settings and not r.is_thinned else []:
        if line["status"] == 200:
            every = r.settings["keep_every"]
            lacking = sorted(set(range(every, line["answer"]["newest"] + 1, every)) - set(line["answer"]["scheduled"]))
            yield f"{tell(line)} lacks {lacking[:5]}" if lacking else None


def pins_hold(r, after_release):
    spans = spans_of_pins(r, after_release)
    for line in r.of_main:
        if line["kind"] != "unpin" and any(start < line["sent"] and line["got"] < end for start, end in spans.get(asked_step(line), [])):
            yield denial(line)


def pins_expire(r):
    """Those that nobody has asked about for 200 s. Time does not pass in an outage."""
    last_use = collections.defaultdict(float)
    for line in r.of_main:
        if line["kind"] != "ended pin":
            last_use[line.get("step", asked_step(line))] = line["sent"]
    # A series asks about a step until it has the row, which is at the latest when a client first gets that row.
    for line in {(line["what"], line["step"]): line for line in reversed(r.kind("row"))}.values():
        last_use[line["step"]] = max(last_use[line["step"]], line["got"])
    for line in r.kind("ended pin"):
        step = asked_step(line)
        if line["status"] in (200, 410) and last_use[step] < line["sent"] - 200 and step % r.settings.get("keep_every", 1):
            yield None if line["status"] == 410 else f"{tell(line)} is still stored"


def kept_steps_can_be_read(r):
    read = {line.get("step") for line in r.kind("sums") if line["sent"] > r.final_at}
    if r.settings and not r.operator and not r.is_thinned:
        for step in range(0, r.shown.steps[-1] + 1, r.settings["keep_every"]):
            yield None if step in read else f"kept step {step} could not be read in the end"


def replays_succeed(r):
    for line in r.kind("progress", "everything"):
        is_bad = line["status"] in (404, 410) or line.get("answer", {}).get("stage") == "failed"
        if line["status"] not in UNAVAILABLE:
            yield f"{tell(line)} {line.get('answer', '')}" if is_bad else None


def nothing_is_left(r):
    for line in r.kind("status"):
        if line["sent"] > r.final_at and line["status"] == 200:
            left = [alert for alert in line["answer"]["alerts"] if " lost" in alert or "cannot be read" in alert]
            yield f"{tell(line)} {left}" if left else None


def nobody_is_barred(r):
    for line in r.kind("status"):
        if "answer" in line:
            yield f"{tell(line)} {line['answer']['barred']}" if line["answer"]["barred"] else None


def nothing_is_doubted(r):
    for line in r.kind("status"):
        if answer := line.get("answer"):
            doubts = answer["in_doubt"] or answer["failure"] or [
                alert for alert in answer["alerts"] if re.search("disagree|forked|another digest", alert)]
            yield f"{tell(line)} {doubts}" if doubts else None


def snapshots_are_written(r):
    is_alerted = any("Snapshots of" in alert for line in r.kind("status") if line["sent"] > r.final_at
                     for alert in line.get("answer", {}).get("alerts", []))
    read = {line["step"] for line in r.kind("snapshot") if line["sent"] >= r.final_at}
    for step in range(0, r.shown.steps[-1] + 1, r.settings["snapshot_every"]) if r.settings else []:
        yield None if step in read or is_alerted else f"the snapshot of step {step} is missing, with no alert"


def snapshots_are_in_two_labs(r):
    for found in r.history.events("snapshot files") if not r.options.get("disk") else []:
        labs = collections.Counter((run, name) for _, run, name in set(map(tuple, found["files"])))
        for line in r.kind("snapshots"):
            if line["sent"] > r.final_at and line["status"] == 200 and not line["answer"]["pending"]:
                for name in (file["name"] for file in line["answer"]["files"]):
                    yield None if labs[line["run_id"], name] >= 2 else f"{name} is in {labs[line['run_id'], name]} labs"


def snapshots_stay(r):
    listed = {(line["run_id"], step) for line in r.kind("listed snapshots") for step in line["steps"]}
    for found in r.history.events("snapshot files"):
        stored = {(run, step_of_snapshot(name)) for _, run, name in found["files"]}
        for run, step in sorted(listed):
            yield None if (run, step) in stored else f"no server has a file of step {step} of run {run}"


def pauses_hold(r):
    """A resume that failed may arrive late, so the pause that follows one is left out."""
    orders = [command for command in r.history.events("command") if command["arguments"][0] in ("pause", "resume")]
    for index, order in enumerate(orders):
        is_doubtful = any(earlier["status"] != 0 and earlier["at"] > order["at"] - 60 for earlier in orders[:index])
        if order["arguments"][0] == "pause" and order["status"] == 0 and not is_doubtful:
            end = min((later["sent"] for later in orders[index:] if later["arguments"][0] == "resume"), default=math.inf)
            steps = r.shown.newest_at(end) - r.shown.newest_at(order["at"])
            yield None if steps <= FEW_STEPS else f"{steps} steps after the pause at {order['at']:.2f}"


def current_lists_are_current(r):
    times = {name: {event["name"]: event["at"] for event in r.history.events(name)} for name in ("submitted", "delete", "deleted")}
    may_go = {**times["delete"], **{e["replaces"]: e["at"] for e in r.history.events("submit") if e.get("replaces") and not e["fails"]}}
    for line in r.kind("current"):
        if line["status"] == 200:
            names = {run["name"] for run in line["answer"]}
            wrong = [name for name, at in times["submitted"].items() if at < line["sent"] and line["got"] < may_go.get(name, math.inf) and name not in names]
            wrong += [name for name, at in times["deleted"].items() if at < line["sent"] and name in names]
            is_old = (r.newest_told(line) or 0) < r.shown.newest_at(line["sent"] - 1e-3)
            yield f"{tell(line)} is wrong about {wrong or 'the newest step'}" if wrong or is_old else None


def token_times(r):
    issued = {line["name"]: line["got"] for line in r.kind("issue") if line["exit"] == 0}
    asked, revoked = {}, {}
    for line in r.kind("revoke"):
        asked.setdefault(line["name"], line["sent"])
        if line["exit"] == 0:
            revoked[line["name"]] = line["got"]
    return issued, asked, revoked


def issued_tokens_work(r):
    issued, asked, _ = token_times(r)
    for line in r.kind("trial", "trial pin"):
        if line["status"] and issued.get(line["client"], math.inf) < line["sent"] and line["got"] < asked.get(line["client"], math.inf):
            yield f"{tell(line)}, {line['sent'] - issued[line['client']]:.1f} s after it was issued" if line["status"] == 401 else None


def revoked_tokens_fail(r):
    revoked = token_times(r)[2]
    for line in r.kind("trial"):
        if line["status"] and revoked.get(line["client"], math.inf) < line["sent"]:
            yield f"{tell(line)}, {line['sent'] - revoked[line['client']]:.1f} s after the revocation" if line["status"] == 200 else None


def revocations_release_pins(r):
    revoked = token_times(r)[2]
    others = {line.get("step", asked_step(line)) for line in r.of_main if line["kind"] in ("pin", "replay")} | {line.get("step") for line in r.kind("python")}
    for listing in [line for line in r.kind("steps") if line["sent"] > r.final_at and line["status"] == 200][:1]:
        for pin in r.kind("trial pin"):
            if pin["status"] == 200 and pin["client"] in revoked and pin["step"] not in others:
                yield f"step {pin['step']} is still pinned" if pin["step"] in listing["answer"]["pinned"] else None


def python_hides_faults(r):
    for line in r.kind("python"):
        yield tell(line) if line.get("raised", "Unavailable") != "Unavailable" else None


def python_never_goes_back(r):
    steps = [line["step"] for line in r.kind("python") if line["what"] == "latest" and "step" in line]
    for before, after in zip(steps, steps[1:]):
        yield None if after >= before else f"step {after} after {before}"


def gaps_are_bounded(r):
    """Not with an operator, nor where the statuses around a gap show a replay, since their turns would count."""
    gaps, faults = r.shown.gaps(), r.history.events("fault")
    if r.operator or not gaps:
        return
    step_s = statistics.median(length for _, length in gaps)
    replaying = [line["sent"] for line in r.kind("status") if r.settings and line.get("answer", {}).get("replays")]
    gaps = [(start, length) for start, length in gaps
            if bisect.bisect(replaying, start - 2) == bisect.bisect(replaying, start + length + 2)]
    for fault, end in zip(faults, [fault["at"] for fault in faults[1:]] + [math.inf]):
        if fault["name"] in WORKER_FAULTS | OTHER_BOUNDED_FAULTS:
            longest = max((length for start, length in gaps if fault["at"] < start + length <= end), default=0)
            bound = 2 * step_s + (2 if fault["name"] in WORKER_FAULTS else 5)
            yield None if longest <= bound else f"{fault['name']} at {fault['at']:.2f}: {longest:.2f} s, for a bound of {bound:.2f}"


def folders_fit(r):
    limit = int(re.match(r"\d+", r.options["disk"])[0]) * 10**6 if r.options.get("disk", "") and r.options["disk"].endswith("MB") else 0
    for sizes in read_lines(r.history.folder.glob("folders.jsonl")) if limit >= 300e6 else []:
        for name, size in sizes.items():
            yield None if size <= limit else f"{name} took {size / 1e6:.0f} MB"


def further_verdicts(r):
    commands = r.kind(*COMMANDS)
    return {
        "P8 a restarted server shows at least what had been shown": restarts_catch_up(r),
        "P5 every digest is that of evolve": digests_are_true(r),
        "P6 a minority gives no answer but a status or a history": minorities_give_no_answer(r),
        "P7 no valid request gets a final refusal": refusals_are_right(r),
        "P15 gaps are within their bounds": gaps_are_bounded(r),
        "P33 a step in a header stays for 30 s": named_steps_stay(r, True),
        "P34 a shown step is given to a client that keeps asking": named_steps_are_given(r),
        "P34 a step in a status or history without the header stays for 30 s": named_steps_stay(r, False),
        "P35 the steps of the last 45 s stay while disks are under half full": recent_steps_stay(r),
        "P37 answers and refusals are well formed": well_formed(r),
        "P38 latest never goes back, over all clients": latest_never_goes_back(r),
        "P39 latest is the newest step of a paused run": latest_is_newest_at_rest(r),
        "P39 latest is the newest step of a small run": latest_is_newest_in_a_small_run(r),
        "P40 latest lags by at most 15 s": latest_is_fresh(r),
        "P41 newest is the newest step": newest_is_newest(r),
        "P42 a confirmed pin is listed": pins_are_listed(r),
        "P44 a healthy pool answers": a_healthy_pool_answers(r),
        "P44 a client that insists gets its answer": nobody_waits_in_vain(r),
        "P46 samples are fixed and nested": samples_are_nested(r),
        "P46 a sample has its share": samples_have_their_share(r),
        "P47 cutouts are sorted and counted": cutouts_are_sorted(r),
        "P49 bound and rotation curves never vary": answers_never_vary(r),
        "P141 a series that was accepted becomes whole": series_are_never_lost(r),
        "P141 in the end, a series has a row for each committed step": (
            f"{tell(line)} lacks {line['lacking']}" if line["lacking"] else None for line in r.kind("final rows")),
        "P269 the same order gives the same series": equal_orders_give_one_series(r),
        "P274 every server knows an accepted series, and none a deleted one": series_are_known(r),
        "P313 only an operator can check the forces, and they are accurate": forces_are_checked(r),
        "P367 in the end, two labs have each file of a snapshot": snapshots_are_in_two_labs(r),
        "P248 a snapshot that was listed stays, also if its run is deleted": snapshots_stay(r),
        "P55 an export outlives the fault of one server": exports_outlive_one_fault(r),
        "P319 a status is at most 20 s old": statuses_are_fresh(r),
        "P57 answers name their run": runs_are_named(r),
        "P60 a pinned step stays": pins_hold(r, False),
        "P61 a released step stays for 45 s": pins_hold(r, True),
        "P62 pins expire": pins_expire(r),
        "P64 every kept step can be read in the end": kept_steps_can_be_read(r),
        "P64 every kept step is listed": kept_steps_are_listed(r),
        "P68 no alert of a loss is left in the end": nothing_is_left(r),
        "P73 folders stay within --disk": folders_fit(r),
        "P76 a replay succeeds, and its step can then be read": replays_succeed(r),
        "P78 every digest is kept": every_digest_stays(r),
        "P79 record and verify succeed": (tell(line) if line["exit"] != 0 else None for line in r.kind("verify")),
        "P80 every snapshot is written, or an alert says not": snapshots_are_written(r),
        "P83 a paused run stands still": pauses_hold(r),
        "P84 a current list is current": current_lists_are_current(r),
        "P89 no valid command is refused as bad input": (tell(line) if line["exit"] == 2 else None for line in commands),
        "P151 no command crashes or hangs, and none fails in a healthy pool": commands_end_well(r),
        "P154 no step of honest servers is doubted": nothing_is_doubted(r),
        "P93 an issued token gets no 401": issued_tokens_work(r),
        "P94 a revoked token is shown nothing": revoked_tokens_fail(r),
        "P95 a revocation releases pins": revocations_release_pins(r),
        "P96 no token, no answer": (tell(line) if line["status"] == 200 else None for line in r.kind("trial") if line["client"] == "nobody" and line["status"]),
        "P103 no token is logged": (f"{line['logged']}" if line["logged"] else None for line in r.kind("secrets")),
        "P104 no honest server is barred": nobody_is_barred(r),
        "P106 Python raises nothing but Unavailable": python_hides_faults(r),
        "P107 Python's latest never goes back": python_never_goes_back(r),
        "P116 a failed export leaves no file": (tell(line) if line["has_file"] else None for line in r.kind("export") if line["exit"] != 0),
        "P0 the further clients themselves work": (line["error"][-400:] for line in r.kind("client failed")),
        "P0 the further clients read everything back": (None if event["status"] == 0 else f"they ended with {event['status']}"
                                                        for event in r.history.events("further clients ended")),
    }


def main():
    record, further = Record(sys.argv[1]), collections.defaultdict(list)
    plain_replay = reference.replay
    catalogues = groups.to_compare(record.kind("catalogue"))
    snapshots = {line["step"]: record.history.folder / f"step-{line['step']}.hdf5" for line in catalogues}

    def replay(ic, flags, last_step, tasks, saves=None):
        """The main run comes first. One pass of `evolve` serves both checkers."""
        if record.truth is not None:
            return plain_replay(ic, flags, last_step, tasks, saves)
        last_step = max(last_step, record.shown.steps[-1])
        tasks = record.add_tasks(tasks, last_step)
        snapshots.update(saves or {})
        record.truth, results = plain_replay(ic, flags, last_step, tasks, snapshots)
        further[groups.SAME_BITS] = [groups.judge_bits(line, snapshots[line["step"]]) for line in catalogues]
        is_further = [isinstance(promise, str) and promise.startswith("+") for promise, _ in results]
        for (promise, verdict), is_ours in zip(results, is_further):
            if is_ours:
                further[promise[1:]].append(verdict)
        return record.truth, [result for result, is_ours in zip(results, is_further) if not is_ours]

    reference.replay = replay
    basic, untested = check.report()
    status = check.exit_status(basic, untested)
    print(f"\ncheck.py {'FAILED' if status else 'passed'}. The further promises:\n")
    for promise, verdicts in further_verdicts(record).items():
        further[promise] += verdicts
    for promise in (groups.SAME_BITS, groups.MEMBERS) if record.options.get("groups") else ():
        further[promise] = further[promise] or ["no client got a catalogue"]
    if record.options.get("series") and not any(line["status"] == 200 for line in record.kind("awaited series")):
        further["P0 the further clients themselves work"].append("no client got a whole series")
    check.print_verdicts({promise: further[promise] for promise in sorted(further, key=lambda text: int(text.split()[0][1:])) if further[promise]})
    complaints = {promise: list(filter(None, each)) for promise, each in {**basic, **further}.items() if any(each)}
    (record.history.folder / "findings.json").write_text(json.dumps({"broken": complaints, "untested": untested}))
    broken = sorted({promise.split()[0] for promise, verdicts in further.items() if any(verdicts)})
    print(f"\n{len(record.history.events('fault'))} faults, {len(record.requests)} requests. check.py "
          f"{'FAILED' if status else 'passed'}. Further promises broken: {', '.join(broken) or 'none'}")
    return 1 if status or broken else 0


if __name__ == "__main__":
    sys.exit(main())
