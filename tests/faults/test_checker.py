"""The checker can fail: it passes the record of a healthy pool, and finds each breach that is forged into it."""

import copy
import json
import os
import shutil
import subprocess
import sys

import pytest

from faults import check, record, run_promises
from faults.history import History, read_lines, told_step
from faults.runs import Runs
from support.program import driftwell, evolve_digests, json_lines, wait_until

IC = "merger:n=6000,seed=5"
STEPS = 40


def write_lines(path, lines):
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


def broken(folder):
    """The promises that the checker finds broken, and those that it does not."""
    verdicts = check.check(History(folder), IC)
    return {promise for promise, each in verdicts.items() if any(each)}, set(verdicts)


def record_healthy_pool(pool, folder):
    def kinds_answered():
        lines = read_lines(folder.glob("clients.jsonl"))
        return {line["kind"] for line in lines if told_step(line) == STEPS and line.get("count") != 0}

    pool.wait_for_step(STEPS)
    command = [sys.executable, record.__file__, "--out", folder / "clients.jsonl", "--rate=60", "--bytes-per-s=6e6"]
    with subprocess.Popen([*command, *(server.url for server in pool.servers)],
                          env={**os.environ, "DRIFTWELL_TOKEN": pool.token}) as clients:
        try:
            wait_until(lambda: kinds_answered() > set(record.QUESTION_SHARES), "an answer of each kind")
        finally:
            clients.terminate()
    pool.kill()
    for server in pool.servers:
        shutil.copytree(server.dir / "store", folder / "disks" / server.name / "store")
    write_lines(folder / "commits.jsonl", pool.lines)
    write_lines(folder / "events.jsonl", [{"event": "disks", "at": record.now(), "folder": "disks"}])


def forge_exchanges(exchanges, later):
    """Each answer again, as if it were of an earlier step, and a few answers that no pool may give."""
    forged = []
    for exchange in copy.deepcopy([exchange for exchange in exchanges if told_step(exchange) == STEPS]):
        exchange.update(sent=later, got=later + 1, step=1, path=exchange["path"].replace(f"{STEPS},{STEPS}", "1"))
        if exchange["kind"] == "status":
            exchange["answer"].update(step=1, n=1)
        elif exchange["kind"] == "tracks":
            exchange["answer"]["steps"] = [1]
        elif exchange["kind"] == "subsample":
            exchange["sha256"] = "other IDs"
        forged.append(exchange)
    named = {**forged[0], "kind": "centres", "path": f"/v1/steps/{STEPS}/centres", "sent": later + 2, "got": later + 3}
    return forged + [{**named, "step": STEPS, "sent": later, "got": later + 1}, named,
                     {**named, "status": 410, "error": "gone"}, {**named, "status": 404, "error": "unknown"},
                     {**named, "status": 500, "error": "oops"}]


def test_each_forged_breach_is_found(start_pool, tmp_path):
    record_healthy_pool(start_pool("--ic", IC, "--steps", STEPS, "--stay"), tmp_path)
    assert broken(tmp_path)[0] == set()

    history, later = History(tmp_path), record.now()
    write_lines(tmp_path / "clients-forged.jsonl", forge_exchanges(history.exchanges, later))
    write_lines(tmp_path / "commits.jsonl", [*history.commits, {**history.commits[-1], "energy": 0}])
    urls = [exchange["url"] for exchange in history.exchanges]
    write_lines(tmp_path / "events.jsonl", [*history.events("disks"), {"event": "stall", "what": "nothing moves"},
                                            {"event": "no majority", "since": 0, "at": later, "urls": urls}])
    for disk in sorted((tmp_path / "disks").iterdir())[1:]:
        shutil.rmtree(disk)
    found, promises = broken(tmp_path)
    assert found == promises


def test_a_record_without_evidence_does_not_pass(tmp_path):
    url = "http://127.0.0.1:1"
    write_lines(tmp_path / "clients.jsonl", [{"sent": 1, "got": 2, "client": "watcher", "url": url, "kind": "status",
                                              "path": "/v1/status", "status": 0, "error": "TimeoutError"}])
    write_lines(tmp_path / "events.jsonl", [{"event": "run"}, {"event": "fault"},
                                            {"event": "no majority", "since": 0, "at": 3, "urls": [url]}])
    history = History(tmp_path)
    verdicts = check.check(history, IC)
    assert any(verdicts[check.MINORITIES])
    promised = {*verdicts, *check.ANSWERED.values(), check.ON_DISKS, check.EXPORTED}
    assert set(check.untested(history, verdicts)) == promised - {check.MINORITIES, check.REFUSALS}


# A short record of several runs, written by hand. Branch "old" leaves the main run at step 2, and is replaced by its
# own branch "new" from step 5. "bad" was to replace "new", but failed. Every second step is kept.

TINY = "merger:n=500,seed=5"
SOFTER = ["--softening", 0.9]


def exchange(at, kind, run, path, status=200, **content):
    about = {"run": run, "named_run": run} if run else {}
    return {"sent": at, "got": at + 0.5, "client": "c", "url": "u", "kind": kind, "path": f"/v1/{path}",
            "status": status, **about, **({"error": "no"} if status >= 400 else {}), **content}


def event(at, name, /, **details):
    return {"at": at, "event": name, **details}


def listing(at, digests, **steps):
    return exchange(at, "runs", None, "runs", answer=[
        {"name": name, "step": step, "digest": digests[name][step], "last_step": 8, "submitter": None,
         "default": name == list(steps)[-1]} for name, step in steps.items()])


def forged_listing(digests, **fields):
    line = listing(80, digests, new=8)
    line["answer"][0].update(fields)
    return line


def status(at, digests, run, step, *alerts):
    return exchange(at, "status", run, "status",
                    answer={"step": step, "n": 500, "digest": digests[run][step], "alerts": alerts})


def submission(at, name, parent, first_step, physics, **details):
    return [event(at, "submit", name=name, parent=parent, first_step=first_step, physics=physics, **details),
            event(at + 1, "submitted", name=name)]


@pytest.fixture(scope="module", name="digests")
def digests_of_each_run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("truth")
    main = evolve_digests(TINY, 8)
    driftwell("evolve", "--ic", TINY, "--steps", 2, "--out", folder / "2.hdf5")
    done = driftwell("evolve", "--ic", folder / "2.hdf5", *SOFTER, "--steps", 6, "--out", "/dev/null", "--json")
    softer = main[:2] + [line["digest"] for line in json_lines(done.stdout)]
    return {"main": main, "old": softer, "new": softer, "bad": softer}


def sound_record(digests):
    return [
        event(0, "operator", main_run="main", keep_every=2), *submission(10, "old", "main", 2, SOFTER),
        *submission(20, "new", "old", 5, SOFTER, replaces="old", fails=False), event(25, "deleted", name="old"),
        *submission(30, "bad", "new", 6, [], replaces="new", fails=True), event(35, "delete", name="bad"),
        event(40, "disk lost", name="a"), event(41, "disk lost", name="b"), event(45, "repair finished"),
        event(50, "disk lost", name="c"), event(60, "fast link", slowed_bytes=1),
        status(5, digests, "main", 8), status(15, digests, "old", 6), status(24, digests, "new", 8),
        listing(22, digests, old=6, new=5), listing(23, digests, new=6), listing(33, digests, new=8, bad=6),
        exchange(26, "status", "old", "status", 404), exchange(70, "sums", "new", "steps/3/sums", 410),
        status(42, digests, "main", 8, "Kept step 4 of run main is lost: no server has some of its slices."),
        exchange(52, "pin", "main", "steps/1/pin?seconds=3600"), exchange(90, "unpin", "main", "steps/1/pin"),
        exchange(91, "sums", "main", "steps/1/sums", 410),
        exchange(52, "replay", "main", "steps/3/replay?seconds=3600", 202, answer={"stage": "ready", "steps": 1})]


def breaches(digests):
    """Maps each promise to lines that break it."""
    return {
        "4: every digest is that of evolve": [status(80, {"new": digests["main"]}, "new", 8)],
        "4: every digest in a list or a record is that of evolve":
            [exchange(80, "record", "new", "record", answer={"digests": [[3, digests["main"][3]]]})],
        "every answer names the run asked for": [{**status(80, digests, "new", 8), "named_run": "main"}],
        "a run exists until it is deleted or replaced": [exchange(34, "status", "new", "status", 404)],
        "a run is replaced only after the new one has computed a step": [listing(34, digests, bad=6)],
        "a branch keeps its earlier steps when its parent goes": [exchange(80, "sums", "new", "steps/4/sums", 410)],
        "a list has each run once, and none beyond its last step": [forged_listing(digests, last_step=7)],
        "the default run is the operator's newest that has a step": [forged_listing(digests, default=False)],
        "a kept step stays": [exchange(80, "sums", "main", "steps/6/sums", 410)],
        "a pinned step stays until it is released": [exchange(80, "sums", "new", "steps/1/sums", 410)],
        "a replayed step stays until it is released": [exchange(80, "sums", "main", "steps/3/sums", 410)],
        "a replay succeeds":
            [exchange(80, "progress", "main", "steps/3/replay", answer={"stage": "failed", "steps": 1, "failure": ""})],
        "a valid command or request is not refused as bad input":
            [event(80, "command", arguments=["delete", "new"], attempt=1, status=2, said="no such run")],
        "in the end, just the deleted runs are gone":
            [event(100, "final reading"), listing(101, digests, main=8, old=6, new=8)],
        "in the end, every promised step can be read, also if it was lost": [event(100, "final reading")],
        run_promises.TRUE_ALERTS: [status(80, digests, "main", 8, "Kept step 4 of run main is lost.")],
        check.NO_CRASH: [event(80, "crash", what="server-1 ended by itself with status -6")],
        run_promises.SLOW_LINKS: [event(80, "fast link", slowed_bytes=0)],
        run_promises.PINS_ON_DISKS: [event(55, "disks", folder="empty")],
        run_promises.KEPT_ON_DISKS: [event(47, "disks", folder="empty")],
    }


def broken_in(lines, folder):
    (folder / "empty" / "server").mkdir(parents=True, exist_ok=True)
    write_lines(folder / "events.jsonl", [line for line in lines if "event" in line])
    write_lines(folder / "clients.jsonl", [line for line in lines if "event" not in line])
    return {promise for promise, each in check.check(History(folder), TINY).items() if any(each)}


def test_each_forged_breach_among_several_runs_is_found(digests, tmp_path):
    assert broken_in(sound_record(digests), tmp_path) == set()
    assert set(breaches(digests)) >= set(run_promises.judge(Runs(History(tmp_path), TINY, [])))
    for promise, forged in breaches(digests).items():
        assert promise in broken_in(sound_record(digests) + forged, tmp_path)
    hopeless = status(43, digests, "main", 8, "Kept step 4 of run main is lost. Only the return of a disk can help.")
    assert broken_in([*sound_record(digests), hopeless], tmp_path) == {run_promises.TRUE_ALERTS}
