"""The checker can fail: it passes the record of a healthy pool, and finds each breach that is forged into it."""

import copy
import json
import os
import shutil
import subprocess
import sys

from faults import check, record
from faults.history import History, read_lines, told_step
from support.program import wait_until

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
                     {**named, "status": 410, "error": "gone"}, {**named, "status": 500, "error": "oops"}]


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
