#!/usr/bin/python3
"""Clients for the promises that record.py does not exercise. full_campaign.py starts them.

They write extra.jsonl, in the form of record.py, for full_check.py. The crowd writes clients-crowd.jsonl, which
check.py judges. On SIGTERM they stop, pause the run, and read back all that was promised.
"""

import argparse
import collections
import concurrent.futures
import hashlib
import http.client
import io
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import types
import urllib.parse
from pathlib import Path

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "tests"), str(ROOT / "python")]

import driftwell as package
from faults import record
from faults.record import UNAVAILABLE, now
from faults.reference import read_particles, read_physics
from support.program import driftwell

PATIENCE_S = 120
PATIENT_CLIENTS = 3
MOST_SERIES = 12
HEADERS = {"named_run": "Driftwell-Run", "run_id": "Driftwell-Run-Id", "count_header": "Driftwell-Count",
           "sample_header": "Driftwell-Sample", "replay_header": "Driftwell-Replay", "retry_after": "Retry-After"}


class Reply:
    """`status` is 0 if no whole answer came."""

    def __init__(self, status, headers, body, sent):
        self.status, self.headers, self.body, self.sent, self.got = status, headers, body, sent, now()

    @property
    def json(self):
        return json.loads(self.body)

    @property
    def step(self):
        return int(self.headers["Driftwell-Step"]) if self.headers.get("Driftwell-Step") else None


def ask(url, path, token, method="GET", body=None, timeout_s=4):
    connection, sent = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=timeout_s), now()
    try:
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"} if token else {})
        response = connection.getresponse()
        return Reply(response.status, response.headers, response.read(), sent)
    except (OSError, http.client.HTTPException) as error:
        return Reply(0, {}, type(error).__name__.encode(), sent)
    finally:
        connection.close()


def keep_status(body):
    status = json.loads(body)
    shares = [s["disk_used_bytes"] / s["disk_usable_bytes"] for s in status["servers"] if s["disk_usable_bytes"]]
    return {"answer": {**{key: status.get(key) for key in ("step", "n", "digest", "leader", "alerts", "oldest", "replays")},
                       "stage": (status["run"] or {}).get("stage"), "fullest": max(shares, default=None),
                       **{key: (status["run"] or {}).get(key) for key in ("in_doubt", "failure")},
                       "barred": [s["name"] for s in status["servers"] if s["state"] == "barred"]}}


def keep_list(body):
    listing = json.loads(body)
    return {"answer": {"oldest": listing["oldest"], "newest": listing["newest"],
                       "scheduled": [kept["step"] for kept in listing["kept"] if kept["scheduled"]],
                       "pinned": [kept["step"] for kept in listing["kept"] if kept["pinned"]]}}


def keep_ids(body):
    ids = np.load(io.BytesIO(body))["ids"]
    return {"ids": ids.tolist(), "count": len(ids), "is_sorted": bool(np.all(ids[1:] > ids[:-1]))}


def keep_cutout(body):
    ids = np.load(io.BytesIO(body))["ids"]
    return {**record.keep_records(body), "is_sorted": bool(np.all(ids[1:] > ids[:-1]))}


def step_of_snapshot(name):
    return int(name.split("_")[1].split(".")[0])


def hash_of(particles):
    return hashlib.sha256(particles.tobytes()).hexdigest()


class Clients:
    def __init__(self, options):
        self.options, self.urls, self.run = options, options.urls, options.main_run
        self.stopping, self.lock = threading.Event(), threading.Lock()
        self.out = open(options.out / "extra.jsonl", "w", buffering=1)
        self.tokens = {"operator": (options.pool / "token").read_text().strip()}
        self.newest = 0
        self.sightings = collections.deque(maxlen=4000)  # (when, step) of statuses.
        self.trial_tokens = []
        self.pins, self.series, self.fetched = [], [], set()
        self.scratch = tempfile.TemporaryDirectory(dir=options.out)
        self.run_flag = ["--run", self.run] if self.run else []

    def write(self, line):
        with self.lock:
            self.out.write(json.dumps(line, separators=(",", ":")) + "\n")
        return line

    def ask(self, token, kind, path, keep=record.keep_json, url=None, about_run=True, more=None, **options):
        url = url or random.choice(self.urls)
        is_named = self.run and about_run
        reply = ask(url, path.replace("/v1/", f"/v1/runs/{self.run}/", 1) if is_named else path, self.tokens.get(token), **options)
        line = {"sent": reply.sent, "got": reply.got, "client": token, "url": url, "kind": kind, "path": path,
                "status": reply.status, **({"run": self.run} if is_named else {}), **(more or {}),
                **{name: reply.headers[header] for name, header in HEADERS.items() if reply.headers.get(header)}}
        try:
            if reply.status in (200, 202):
                line.update({**({} if reply.step is None else {"step": reply.step}), **keep(reply.body)})
            else:
                line["error"] = reply.json["error"][:200] if reply.status else reply.body.decode()
        except Exception as error:
            line["malformed"] = repr(error)
        return self.write(line)

    def insist(self, *arguments, **options):
        since, was_repeated = now(), False
        while (line := self.ask(*arguments, **options))["status"] in UNAVAILABLE:
            was_repeated = True
            if now() > since + PATIENCE_S:
                self.write({"sent": since, "got": now(), "kind": "gave up", "what": line["path"], "error": line.get("error")})
                break
            time.sleep(0.2)
        return {**line, "was_repeated": was_repeated}

    def command(self, kind, *arguments, timeout_s=60, more=None, env=None):
        line = {"sent": now(), "kind": kind, "arguments": list(map(str, arguments)), **(more or {})}
        try:
            done = driftwell(*arguments, check=False, timeout_s=timeout_s, env=env)
            line.update(exit=done.returncode, said=done.stderr[-300:])
        except subprocess.TimeoutExpired:
            done = None
            line.update(exit=None, said="")
        line["got"] = now()
        return line, done

    def issue(self, name):
        line, done = self.command("issue", "token", name, "--pool", self.options.pool, more={"name": name})
        if line["exit"] == 0:
            self.tokens[name] = done.stdout.strip()
        return self.write(line)["exit"] == 0

    # Each of these runs in a thread of its own.

    def probe(self, url):
        """Asks one server every light question in turn, and quickly while it is down or catching up."""
        def light_questions():
            return [("status", "/v1/status", keep_status), ("steps", "/v1/steps", keep_list),
                    ("runs", "/v1/runs", record.keep_runs, False), ("current", "/v1/runs?current=1", record.keep_runs, False),
                    ("history", "/v1/history?points=2", record.keep_history),
                    ("record", "/v1/record?every=1000000", lambda body: {"answer": json.loads(body)["digests"]}),
                    ("commit", "/v1/steps/newest", keep_commit), ("commit", "/v1/steps/latest", keep_commit),
                    ("default", "/v1/status", keep_status, False), ("trial",), ("trial",)]

        def keep_commit(body):
            return {"answer": {key: json.loads(body).get(key) for key in ("step", "n", "digest")}}

        pause_s = 0
        while not self.stopping.wait(pause_s):
            kind, *rest = random.choice(light_questions())
            if kind == "trial":
                token = random.choice([*self.trial_tokens[-3:], *self.trial_tokens[-1:] * 2, "nobody"])
                line = self.ask(token, "trial", "/v1/status", keep_status, url)
            else:
                line = self.ask("prober", kind, rest[0], rest[1], url, *rest[2:])
            if kind == "status" and (step := line.get("answer", {}).get("step")) is not None:
                self.newest = max(self.newest, step)
                self.sightings.append((line["sent"], step))
            is_away = line["status"] == 0 or "since it started" in line.get("error", "") or "caught up" in line.get("error", "")
            pause_s = 0.05 if is_away else random.uniform(0.1, 0.4)

    def revisit(self):
        """Asks for steps just before their promises end: 30 s after a status, and 45 s after the commit."""
        while not self.stopping.wait(0.7):
            age_s = random.choice([26, 38])
            old = [step for when, step in list(self.sightings) if now() - age_s - 1 < when < now() - age_s]
            if old:
                self.ask("visitor", "sums", f"/v1/steps/{old[-1]}/sums", timeout_s=3)

    def wait_for_named_steps(self):
        """Returns to steps within the 30 s after a status has shown them, and asks for each until it gets it."""
        shown = []
        while not self.stopping.wait(0.5):
            status = self.ask("patient", "status", "/v1/status", keep_status)
            shown = [line for line in [*shown, status]
                     if line.get("answer", {}).get("step") is not None and line["sent"] > now() - record.RECALL_S]
            if shown:
                named = random.choice(shown)
                step = named["answer"]["step"]
                self.write({"sent": named["sent"], "kind": "wait", "waited_for": step, **self.wait_for(step), "got": now()})

    def wait_for(self, step):
        """Only the time in which a server answers about `latest`, and not about this step, counts as refused. It is
        unexplained unless the server says that the step is being recomputed."""
        refused_s, unexplained_s, status, error = 0, 0, None, None
        while refused_s <= PATIENCE_S:
            url = random.choice(self.urls)
            latest = self.ask("patient", "sums", "/v1/steps/latest/sums", url=url)
            if latest["status"] != 200:
                time.sleep(0.2)
                continue
            asked = self.ask("patient", "sums", f"/v1/steps/{step}/sums", url=url, timeout_s=25)
            status, error = asked["status"], asked.get("error")
            if status not in UNAVAILABLE:
                break
            time.sleep(1)
            if self.ask("patient", "sums", "/v1/steps/latest/sums", url=url)["status"] == 200:
                refused_s += now() - asked["sent"]
                unexplained_s += 0 if "replay_header" in asked else now() - asked["sent"]
        return {"status": status, "error": error, "refused_s": round(refused_s, 1), "unexplained_s": round(unexplained_s, 1)}

    def pin(self):
        """Pins a step, and leaves it alone until its pin, or the time after its release, is nearly over."""
        while not self.stopping.wait(random.uniform(1, 8)):
            seconds, releases = random.choice([(70, False), (100, False), (3600, True)])
            pinned = self.ask("pinner", "pin", f"/v1/steps/latest/pin?seconds={seconds}", method="POST", timeout_s=25)
            if pinned["status"] != 200:
                continue
            step = pinned["step"]
            self.pins.append(step)
            if releases:
                self.stopping.wait(50)
                end = self.insist("pinner", "unpin", f"/v1/steps/{step}/pin", method="DELETE")["sent"]
                self.stopping.wait(max(end + 36 - now(), 0))
            else:
                self.stopping.wait(seconds - 6)
            for _ in range(5):
                if self.ask("pinner", "sums", f"/v1/steps/{step}/sums", timeout_s=2)["status"] not in (0, 503):
                    break

    def replay(self):
        while not self.stopping.wait(random.uniform(15, 30)):
            step = random.randint(1, max(self.newest // 2, 1))
            if self.ask("replayer", "replay", f"/v1/steps/{step}/replay?seconds=60", method="POST", timeout_s=25)["status"] != 202:
                continue
            deadline = time.monotonic() + PATIENCE_S
            while time.monotonic() < deadline and not self.stopping.wait(0.5):
                progress = self.insist("replayer", "progress", f"/v1/steps/{step}/replay")
                if progress.get("answer", {}).get("stage") != "computing":
                    break
            self.insist("replayer", "everything", f"/v1/steps/{step}/particles?format=npy", keep_cutout)

    def order_series(self):
        """Orders series of old steps, and of those about to be committed. It reads each as far as it has come."""
        questions = {"sums": "", "tracks": "&ids=5,77", "profile": "&centre=0,0,0&rmax=99&bins=5"}
        while len(self.series) < MOST_SERIES and not self.stopping.wait(random.uniform(5, 15)):
            query, first = random.choice(list(questions)), random.choice([random.randint(0, self.newest), self.newest])
            path = f"/v1/series?query={query}&from={first}&to={first + 12}&every=3{questions[query]}"
            if (order := self.insist("series", "series order", path, method="POST", timeout_s=25))["status"] == 202:
                self.series.append(order)
            if self.series:
                self.read_series(random.choice(self.series), "?partial=true")

    def read_series(self, order, options="", kind="series"):
        """Returns the steps that have rows."""
        line = self.insist(order["client"], kind, f"/v1/series/{order['answer']['id']}{options}", timeout_s=25,
                           more={"ordered": order["answer"]})
        rows = line.get("answer", {}).get("rows", [])
        for row in rows:
            self.write({"sent": line["sent"], "got": line["got"], "kind": "row", "step": row["step"], "answer": row,
                        "what": order["path"]})
        return {row["step"] for row in rows}

    def turn_series_over(self):
        """Orders a series of steps that have been shown, waits until it is whole, and deletes it. Each request goes to
        any server, and `exists` says what that server must know."""
        def insist(kind, path, **options):
            return self.insist("orders", kind, path, timeout_s=25, **options)

        def look(name, exists):
            insist("series list", "/v1/series", more={"series": name, "exists": exists})
            insist("series look", f"/v1/series/{name}?partial=true", more={"series": name, "exists": exists})

        for turn in range(1, 10**6):
            if self.stopping.wait(random.uniform(0.5, 2)):
                return
            if (last := insist("sums", "/v1/steps/latest/sums").get("step")) is None:
                continue
            # No two turns have the same order, so one that arrives late cannot be taken for another turn's.
            path = f"/v1/series?query=sums&from={max(last - 8, 0)}&to={last}&every=2&sphere=0,0,0,{50 + turn}"
            first, again = (insist("series order", path, method="POST") for _ in range(2))
            if first["status"] != 202 or again["status"] != 202:
                continue
            name = again["answer"]["id"]
            look(name, True)
            self.read_series(again, kind="awaited series")
            deletion = insist("series deletion", f"/v1/series/{name}?order={again['answer']['order']}", method="DELETE")
            may_be_ordered_again = first["was_repeated"] or again["was_repeated"]  # By an attempt that arrives late.
            if deletion["status"] in (200, 404) and not may_be_ordered_again:
                look(name, False)

    def change_tokens(self):
        for number in range(1000):
            name = f"trial{number}"
            if self.stopping.wait(random.uniform(1, 4)):
                return
            if not self.issue(name):
                continue
            self.trial_tokens.append(name)
            self.ask(name, "trial pin", "/v1/steps/latest/pin?seconds=3600", method="POST", timeout_s=25)
            self.stopping.wait(random.uniform(2, 5))
            for _ in range(10):
                line, _ = self.command("revoke", "revoke", "token", name, "--pool", self.options.pool, more={"name": name})
                if self.write(line)["exit"] == 0:
                    break

    def research(self):
        def place():
            return record.listed(*(random.gauss(0, 15) for _ in range(3)))

        def twice(kind, question, keep=record.keep_json):
            first = self.ask("reader", kind, f"/v1/steps/latest/{question}", keep)
            if first["status"] == 200:
                self.ask("reader", kind, f"/v1/steps/{first['step']}/{question}", keep)

        def posted():
            ids = random.sample(range(1, 5000), 300)
            self.ask("reader", "posted", "/v1/steps/latest/particles?format=npy", keep_cutout, method="POST",
                     body=json.dumps(ids), more={"asked_ids": ids})

        questions = [
            lambda: self.ask("reader", "nearest", f"/v1/steps/latest/nearest?centre={place()}&count=20"),
            lambda: self.ask("reader", "potential", "/v1/steps/latest/particles?fields=ids,potential&format=json&ids="
                             + ",".join(str(random.randint(1, 5000)) for _ in range(5))),
            lambda: twice("rotation", f"rotation-curve?centre={place()}&rmax=20&count=3"),
            lambda: twice("field", f"field?points={place()},{place()}"),
            lambda: twice("energy", f"profile?centre={place()}&rmax=1e5&scale=linear&bins=1&mean=energy,distance"
                          f"&observer=8,0,0,0,0,0&ids={random.randint(1, 5000)}"),
            lambda: twice("expansion", f"expansion?centre={place()}&scale=20&nmax=2&lmax=2"),
            lambda: twice("groups", "groups", record.keep_hash),
            lambda: twice("bound", "bound?count=2000", record.keep_hash),
            lambda: self.ask("reader", "rough", f"/v1/steps/latest/projection?axis=z&centre={place()}"
                             f"&width={random.choice([1, 100, 300])}&pixels=6&format=json&exact=false"),
            lambda: self.ask("reader", "sample", f"/v1/steps/latest/particles?sample={random.choice([0.01, 0.015625, 0.05])}"
                             "&fields=ids&format=npy", keep_ids),
            lambda: self.ask("reader", "kept tracks", f"/v1/tracks?ids=5,77&from={max(self.newest - 150, 0)}"),
            lambda: self.ask("reader", "cutout", f"/v1/steps/newest/particles?sphere={place()},20&format=npy", keep_cutout),
            posted]
        while not self.stopping.wait(random.uniform(0.1, 0.7)):
            random.choice(questions)()

    def list_groups(self):
        """Waits for a catalogue, and asks for its members. IDs come from the first step and its own in turn."""
        def get(kind, question, keep=record.keep_json):
            since = f"&since={step}" if turn % 2 == 0 else ""
            return self.insist("groups", kind, f"/v1/steps/{step}/{question}{since}", keep, timeout_s=PATIENCE_S)

        for turn in range(10**6):
            if self.stopping.wait(random.uniform(1, 5)):
                return
            step = self.insist("groups", "sums", "/v1/steps/latest/sums").get("step")
            if step is None or (catalogue := get("catalogue", "groups?min_count=100"))["status"] != 200:
                continue
            get("catalogue", "groups?min_count=100")
            members = [get("members", f"particles?group={group}&fields=ids&format=npy", keep_ids).get("ids")
                       for group in catalogue["answer"]["ids"]]
            if None not in members and not any(catalogue["answer"]["sampled"]):
                self.write({"sent": catalogue["sent"], "got": now(), "kind": "membership", "step": step,
                            "answer": catalogue["answer"], "members": members})

    def use_commands(self):
        while not self.stopping.wait(random.uniform(1, 5)):
            url, out = random.choice(self.urls), Path(self.scratch.name, "export.hdf5")
            environment = {"DRIFTWELL_TOKEN": self.tokens["reader"], "DRIFTWELL_KEY": ""}
            if random.random() < 0.3:
                line, done = self.command("query", "query", "--from", url, *self.run_flag, "sums", env=environment, more={"url": url})
                if line["exit"] == 0:
                    line["answer"] = json.loads(done.stdout)
                    line["step"] = line["answer"]["step"]
            else:
                line, _ = self.command("export", "export", "--from", url, *self.run_flag, "--out", out, env=environment, more={"url": url})
                line["has_file"] = out.exists()
                if line["exit"] == 0:
                    line.update(step=int(read_physics(out)["Step"]), sha256=hash_of(read_particles(out)))
                out.unlink(missing_ok=True)
            self.write(line)

    def use_python(self):
        def note(what, work):
            line = {"sent": now(), "kind": "python", "what": what}
            try:
                for sums in work():
                    self.write({**line, "got": now(), "step": int(sums.step), "kinetic_energy": float(sums.kinetic_energy)})
            except Exception as error:
                self.write({**line, "got": now(), "raised": type(error).__name__, "error": str(error)[:200]})

        def pinned():
            with run.pin() as step:
                for _ in range(8):
                    yield step.sums()
                    self.stopping.wait(1)
            self.ask("python", "unpin", f"/v1/steps/{step.step}/pin", method="DELETE")

        def past():
            step = random.randint(1, max(self.newest // 2, 1))
            yield run.at(step).sums()
            self.ask("python", "unpin", f"/v1/steps/{step}/pin", method="DELETE")

        run = package.connect(random.choice(self.urls), self.tokens["python"], progress=False, run=self.run)
        for turn in range(1, 10**6):
            if self.stopping.wait(0.5):
                return
            note(*(("at", past) if turn % 70 == 0 else ("pin", pinned) if turn % 15 == 0 else ("latest", lambda: [run.sums()])))

    def fetch_snapshots(self, listing):
        by_step = collections.defaultdict(list)
        for file in listing.get("answer", {}).get("files", []):
            by_step[step_of_snapshot(file["name"])].append(file)
        for step, files in by_step.items():
            if step in self.fetched:
                continue
            replies = [ask(file["url"], "/v1/" + file["url"].partition("/v1/")[2], self.tokens["reader"]) for file in files]
            if all(reply.status == 200 for reply in replies):
                particles = np.concatenate([read_particles(io.BytesIO(reply.body)) for reply in replies])
                self.fetched.add(step)
                self.write({"sent": listing["sent"], "got": now(), "kind": "snapshot", "step": step,
                            "sha256": hash_of(particles[np.argsort(particles["id"], kind="stable")])})

    def watch_snapshots(self):
        while not self.stopping.wait(4):
            self.fetch_snapshots(self.ask("reader", "snapshots", "/v1/snapshots", timeout_s=8))

    def list_all_snapshots(self):
        """Those of runs that are deleted later must stay too."""
        def get(path):
            reply = ask(random.choice(self.urls), path, self.tokens["reader"], timeout_s=8)
            return reply.json if reply.status == 200 else {}

        while not self.stopping.wait(4):
            for run in get("/v1/runs").get("runs", []):
                names = [file["name"] for file in get(f"/v1/runs/{run['id']}/snapshots").get("files", [])]
                steps = sorted({step for step in map(step_of_snapshot, names) if step > run["first_step"]})
                self.write({"sent": now(), "kind": "listed snapshots", "run_id": run["id"], "steps": steps})

    def check_forces(self):
        prefix = f"/v1/runs/{self.run}" if self.run else "/v1"
        while not self.stopping.wait(random.uniform(1, 5)):
            client, path = random.choice(["operator", "reader"]), f"{prefix}/steps/{max(self.newest - 1, 0)}/force-check?count=100"
            reply = ask(random.choice(self.urls), path, self.tokens[client])
            self.write({"sent": reply.sent, "kind": "forces", "what": path, "client": client, "status": reply.status,
                        "median_error": reply.json["median_error"] if reply.status == 200 else None})

    def crowd(self):
        """Asks all servers the same wide question at once."""
        os.environ["DRIFTWELL_TOKEN"] = self.tokens["crowd"]
        settings = types.SimpleNamespace(out=self.options.out / "clients-crowd.jsonl", ca=None, seed=self.options.seed,
                                         extent=100, bytes_per_s=1e6, max_id=record.LOW_IDS)
        recorder = record.Recorder(settings)
        researcher = record.Researcher(recorder, "crowd")
        researcher.topic = self.run
        with concurrent.futures.ThreadPoolExecutor(4 * len(self.urls)) as executor:
            while not self.stopping.wait(1):
                kind = random.choice(["sums", "profile", "histogram", "projection", "rings", "centres"])
                path, keep = getattr(researcher, kind)()
                for url in self.urls:
                    executor.submit(recorder.ask, f"crowd {url}", url, kind, path, keep, self.run)

    def read_back(self):
        self.write({"sent": now(), "kind": "ending"})
        for _ in range(10):
            if self.write(self.command("pause", "pause", "--pool", self.options.pool, *self.run_flag)[0])["exit"] == 0:
                break
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            time.sleep(3)
            status = self.insist("prober", "status", "/v1/status", keep_status).get("answer", {})
            listing = self.insist("reader", "snapshots", "/v1/snapshots", timeout_s=8)
            if not status.get("replays") and not listing.get("answer", {}).get("pending") and not any(
                    " lost" in alert or "cannot be read" in alert for alert in status.get("alerts", [])):
                break
        self.write({"sent": now(), "kind": "final reading"})
        self.fetched.clear()
        self.fetch_snapshots(self.insist("reader", "snapshots", "/v1/snapshots", timeout_s=8))
        for url in self.urls:
            status = self.insist("prober", "status", "/v1/status", keep_status, url)
            self.insist("prober", "steps", "/v1/steps", keep_list, url)
            self.insist("prober", "sums", "/v1/steps/latest/sums", url=url)
            self.insist("prober", "record", "/v1/record?every=1", lambda body: {"answer": json.loads(body)["digests"]}, url, timeout_s=20)
        run = json.loads(ask(self.urls[0], f"/v1/runs/{self.run}/status" if self.run else "/v1/status", self.tokens["prober"]).body)
        for order in self.series:
            due = range(order["answer"]["from"], min(order["answer"]["to"], run["step"]) + 1, order["answer"]["every"])
            options, deadline = "" if order["answer"]["to"] <= run["step"] else "?partial=true", now() + PATIENCE_S
            while (lacking := set(due) - self.read_series(order, options)) and options and now() < deadline:
                time.sleep(1)
            self.write({"sent": now(), "kind": "final rows", "what": order["path"], "lacking": sorted(lacking)})
        if not self.run:  # operations.py has read them.
            for step in range(0, run["step"] + 1, run["run"]["keep_every"]):
                self.insist("reader", "sums", f"/v1/steps/{step}/sums")
            for step in self.pins:
                self.ask("pinner", "ended pin", f"/v1/steps/{step}/replay")
        file = Path(self.scratch.name, "record.json")
        self.write(self.command("verify", "record", "--from", self.options.pool, *self.run_flag, "--out", file)[0])
        start = ["--ic", self.options.out / "ic.hdf5"] if (self.options.out / "ic.hdf5").exists() else []
        self.write(self.command("verify", "verify", file, *start, "--to", min(run["step"], 100), "--threads", 1)[0])
        logs = b"".join(path.read_bytes() for path in self.options.out.rglob("*.log") if path.is_file() and "servers" not in path.parts)
        self.write({"sent": now(), "kind": "secrets", "tokens": len(self.tokens),
                    "logged": [name for name, token in self.tokens.items() if token.encode() in logs],
                    "keep_every": run["run"]["keep_every"], "snapshot_every": run["run"]["snapshot_every"],
                    "particles": run["n"]})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--pool", type=Path, required=True)
    parser.add_argument("--main-run")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--extra", action="store_true")
    parser.add_argument("--crowd", action="store_true")
    parser.add_argument("--patient", action="store_true")
    parser.add_argument("--groups", action="store_true")
    parser.add_argument("--series", action="store_true")
    options = parser.parse_args()
    clients = Clients(options)
    signal.signal(signal.SIGTERM, lambda *_: clients.stopping.set())
    for name in ["crowd", *(["patient"] if options.patient else []), *(["groups"] if options.groups else []),
                 *(["orders"] if options.series else []),
                 *(["prober", "visitor", "pinner", "replayer", "series", "reader", "python"] if options.extra else [])]:
        assert clients.issue(name), "a token could not be issued"
    time.sleep(1)
    jobs = [(clients.crowd,)] if options.crowd else []
    if options.groups:
        jobs.append((clients.list_groups,))
    if options.extra:
        jobs += [*((clients.probe, url) for url in options.urls), *[(clients.pin,)] * 5, *[(clients.research,)] * 2,
                 (clients.revisit,), (clients.change_tokens,), (clients.use_commands,), (clients.use_python,),
                 (clients.order_series,), (clients.list_all_snapshots,), (clients.check_forces,),
                 (clients.watch_snapshots,), *([] if options.main_run else [(clients.replay,)])]

    def work(job, *arguments):
        try:
            job(*arguments)
        except Exception:
            clients.write({"sent": now(), "kind": "client failed", "error": traceback.format_exc()})

    threads = [threading.Thread(target=work, args=job, daemon=True) for job in jobs]
    patient_threads = [threading.Thread(target=work, args=(clients.wait_for_named_steps,), daemon=True)
                       for _ in range(PATIENT_CLIENTS if options.patient else 0)]
    if options.series:
        patient_threads.append(threading.Thread(target=work, args=(clients.turn_series_over,), daemon=True))
    for thread in threads + patient_threads:
        thread.start()
    (options.out / "extra.ready").touch()
    clients.stopping.wait(86400)
    deadline = time.monotonic() + 30
    for thread in threads:
        thread.join(max(deadline - time.monotonic(), 0))
    for thread in patient_threads:
        thread.join()
    if options.extra:
        work(clients.read_back)


if __name__ == "__main__":
    main()
