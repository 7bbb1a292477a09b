"""full_check.py can fail: each of these short records breaks one promise about availability or the order of events."""

import json

import pytest

from faults import full_check


def request(at, kind, path, status=200, **content):
    return {"sent": at, "got": at + 0.1, "client": "c", "url": "u", "kind": kind, "path": f"/v1/{path}",
            "status": status, "run_id": "r", **content}


def refusal(at, kind, path, **content):
    return request(at, kind, path, 503, error="no", retry_after="1", **content)


def status(at, step, **fields):
    return request(at, "status", "status", answer={"step": step, "digest": None, "alerts": [], "barred": [],
                                                   "in_doubt": None, "failure": None, **fields})


def steps(at, **fields):
    return request(at, "steps", "steps", answer={"newest": at, "scheduled": [100], "pinned": [90], **fields})


def order(name):
    return request(90, "series order", "series?query=sums", 202, answer={"id": name})


def command(at, exit_status):
    return {"sent": at, "got": at + 1, "kind": "query", "exit": exit_status}


def wait(unexplained_s):
    return {"sent": 50, "kind": "wait", "waited_for": 50, "status": 200, "error": None, "refused_s": 100,
            "unexplained_s": unexplained_s}


# A step a second, of which every hundredth is kept. A worker dies at 5 s, and the server is cut off from 50 s to 60 s.
EVENTS = [{"event": "fault", "at": 50, "name": "cut_off_lab"}, {"event": "repaired", "at": 60},
          {"event": "no majority", "since": 50, "at": 60, "urls": ["u"]},
          {"event": "fault", "at": 5, "name": "kill_worker"}, {"event": "repaired", "at": 6},
          {"event": "snapshot files", "at": 200, "files": [["a", "r", "snapshot_000100.0.hdf5"]]}]
EVENTS.sort(key=lambda event: event["at"])
SOUND = [*(status(step, step) for step in range(150)), request(90, "pin", "steps/90/pin?seconds=50", step=90),
         steps(120), refusal(70, "sums", "steps/70/sums"), refusal(120, "sums", "steps/70/sums", replay_header="yes"),
         wait(10), order("a"), command(55, 1), request(95, "series look", "series/a", series="a", exists=True),
         {"sent": 150, "kind": "secrets", "logged": [], "keep_every": 100, "snapshot_every": 100, "particles": 5000},
         {"sent": 190, "kind": "final reading"}]
BREACHES = [
    ("P6 ", request(55, "sums", "steps/50/sums", step=50)),
    ("P34 a shown step", wait(31)),
    ("P37 ", request(70, "sums", "steps/70/sums", 503, error="no")),
    ("P41 ", steps(120, newest=118)),
    ("P42 ", steps(120, pinned=[])),
    ("P44 a healthy", refusal(120, "sums", "steps/110/sums")),
    ("P44 a client", {"sent": 10, "got": 130, "kind": "gave up", "what": "/v1/series/a"}),
    ("P64 every kept step is listed", steps(120, scheduled=[])),
    ("P141 a series", request(99, "awaited series", "series/a", 404, ordered={"from": 1, "to": 1, "every": 1})),
    ("P141 in the end", {"sent": 150, "kind": "final rows", "what": "/v1/series/a", "lacking": [3]}),
    ("P151 ", command(55, -11)),
    ("P151 ", command(120, 1)),
    ("P154 ", status(120, 120, in_doubt=[[1, 9]])),
    ("P269 ", order("b")),
    ("P274 ", request(95, "series look", "series/a", series="a", exists=False)),
    ("P274 ", request(95, "series list", "series", series="a", exists=True, answer={"series": []})),
    ("P319 ", status(120, 90)),
    ("P39 latest is the newest step of a small", request(120, "sums", "steps/latest/sums", step=117, client="reader")),
    ("P46 a sample has", request(120, "sample", "steps/latest/particles?sample=0.05", ids=[1, 2])),
    ("P55 ", {**command(5.5, 1), "kind": "export"}),
    ("P248 ", {"sent": 120, "kind": "listed snapshots", "run_id": "deleted", "steps": [100]}),
    ("P313 ", {"sent": 120, "kind": "forces", "client": "reader", "status": 200, "median_error": 1e-4}),
    ("P313 ", {"sent": 120, "kind": "forces", "client": "operator", "status": 200, "median_error": 2e-3}),
    ("P367 ", request(195, "snapshots", "snapshots",
                      answer={"pending": False, "files": [{"name": "snapshot_000100.0.hdf5"}]})),
    ("P15 ", status(170, 170)),
]


def is_broken(promise, lines, folder):
    for name, content in ("events", EVENTS), ("extra", lines):
        (folder / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in content))
    verdicts, = [each for name, each in full_check.further_verdicts(full_check.Record(folder)).items()
                 if name.startswith(promise)]
    return any(verdicts)


@pytest.mark.parametrize("promise, forged", BREACHES)
def test_a_forged_breach_is_found(promise, forged, tmp_path):
    assert not is_broken(promise, SOUND, tmp_path)
    assert is_broken(promise, [*SOUND, forged], tmp_path)
