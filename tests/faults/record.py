#!/usr/bin/env python3
"""Queries a pool as researchers would, and records every request and answer as a line of JSON, for check.py.

It needs only Python's standard library, so this one file can be copied to any machine. The token comes from
DRIFTWELL_TOKEN. Each line has `sent` and `got` (Unix times that never jump), `client`, `url`, `kind`, `path` and
`status` (0 if no whole answer came), and for an answer also `step` (its header) and its content. With --main-run the
clients ask about every run of the pool. A line then has the `run` that was asked about, which `path` leaves out, and
the `named_run` of the answer's header.
"""

import argparse
import base64
import collections
import hashlib
import http.client
import json
import os
import random
import signal
import ssl
import threading
import time
import urllib.parse
import zlib

STATUS_POLLS_PER_S = 30  # Over all servers. It sets the resolution of the gaps between commits.
TIMEOUT_S = 4
LISTINGS_PER_S = 4
RUN_RECALL_S = 5  # For so long, a run that is no longer listed is still asked about.
RECALL_S = 25  # A step that was named must be there for 30 s.
UNAVAILABLE = (0, 429, 503)  # The statuses after which a client may ask again.
STATUS_FIELDS = ("step", "time", "n", "digest", "leader", "alerts")
RUN_FIELDS = ("name", "step", "digest", "first_step", "last_step", "stage", "default", "submitter")
COMMIT_FIELDS = ("step", "n", "digest", "energy")
RECORD_BYTES = 65  # Coordinates, velocities, mass, ID and type.
LOW_IDS = 5000
KEPT_SHARE = 0.3
REPEATED_SHARE = 0.1  # Asked again, of any server.
QUESTION_SHARES = {"cutout_hdf5": 20, "everything": 5, "cutout": 25, "id_list": 10, "subsample": 3, "tracks": 4,
                   "sums": 7, "profile": 10, "histogram": 5, "projection": 5, "centres": 2, "history": 4,
                   "rings": 4}

# Child processes inherit it, so that their records agree even if the system's clock is set meanwhile.
_CLOCK_OFFSET = float(os.environ.setdefault("DRIFTWELL_CLOCK_OFFSET", str(time.time() - time.monotonic())))


def unix_time(monotonic):
    return round(monotonic + _CLOCK_OFFSET, 4)


def now():
    return unix_time(time.monotonic())


class Recorder:
    """What the clients share: the output, and the runs and steps that they have heard of."""

    def __init__(self, options):
        self.options = options
        self.stopping = threading.Event()
        self.rousings = 0
        self.named = collections.deque(maxlen=2000)  # (when, run, step)
        self._listed_at = {}  # By run.
        self._ever_kept = collections.defaultdict(set)  # By run.
        self._tls = ssl.create_default_context(cafile=options.ca) if options.ca else None
        self._lock = threading.Lock()
        self._out = open(options.out, "w", buffering=1)

    def ask(self, client, url, kind, path, keep, run=None, method="GET", timeout_s=TIMEOUT_S):
        """Sends a request and records the exchange, with `keep(body)` for its content. Returns the exchange and the
        length of its line."""
        line = {"sent": now(), "client": client, "url": url, "kind": kind, "path": path}
        if run:
            line["run"] = run
            path = path.replace("/v1/", f"/v1/runs/{run}/", 1)
        try:
            line["status"], headers, body = self._fetch(method, url, path, timeout_s)
        except (OSError, http.client.HTTPException) as error:
            line.update(got=now(), status=0, error=type(error).__name__)
        else:
            line["got"] = now()
            line.update(self._content(line["status"], headers["Driftwell-Step"], body, keep))
            if run:
                line["named_run"] = headers["Driftwell-Run"]
        text = json.dumps(line, separators=(",", ":")) + "\n"
        with self._lock:
            self._out.write(text)
            if line["status"] == 200 and "step" in line:
                self.named.append((line["sent"], run, line["step"]))
            if kind == "runs":
                self._listed_at.update((listed["name"], line["got"]) for listed in line.get("answer", []))
            elif kind == "steps":
                self._ever_kept[run].update(line.get("answer", []))
        return line, len(text)

    @staticmethod
    def _content(status, step, body, keep):
        if status not in (200, 202):
            return {"error": body[:100].decode(errors="replace")}
        try:
            return {**({"step": int(step)} if step else {}), **keep(body)}
        except (ValueError, KeyError, TypeError) as error:
            return {"malformed": repr(error)}

    def _fetch(self, method, url, path, timeout_s):
        parts = urllib.parse.urlsplit(url)
        if parts.scheme == "https":
            connection = http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=self._tls)
        else:
            connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
        try:
            connection.request(method, path, headers={"Authorization": "Bearer " + os.environ["DRIFTWELL_TOKEN"]})
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        finally:
            connection.close()

    def recent_steps(self, run):
        with self._lock:
            return [step for when, its_run, step in self.named if its_run == run and when > now() - RECALL_S]

    def kept_steps(self, run):
        """All that were ever listed as kept or pinned, so that one which vanishes is still asked for."""
        with self._lock:
            return sorted(self._ever_kept[run])

    def choose_run(self, chance):
        """The main run half of the time. None stands for the default run."""
        with self._lock:
            listed = sorted(run for run, when in self._listed_at.items() if when > now() - RUN_RECALL_S)
        return chance.choice(listed) if listed and chance.random() < 0.5 else self.options.main_run


def watch_status(recorder, url):
    period_s = len(recorder.options.urls) / STATUS_POLLS_PER_S
    while not recorder.stopping.wait(period_s * random.uniform(0.5, 1.5)):
        recorder.ask("watcher", url, "status", "/v1/status", keep_status, recorder.options.main_run)


def watch_runs(recorder):
    while not recorder.stopping.wait(1 / LISTINGS_PER_S):
        url = random.choice(recorder.options.urls)
        recorder.ask("watcher", url, "runs", "/v1/runs", keep_runs)
        recorder.ask("watcher", url, "steps", "/v1/steps", keep_steps, recorder.choose_run(random))
        recorder.ask("watcher", url, "status", "/v1/status", keep_status, recorder.choose_run(random))


def keep_status(body):
    status = json.loads(body)
    return {"answer": {field: status.get(field) for field in STATUS_FIELDS}}


def keep_runs(body):
    return {"answer": [{field: run[field] for field in RUN_FIELDS} for run in json.loads(body)["runs"]]}


def keep_steps(body):
    return {"answer": [kept["step"] for kept in json.loads(body)["kept"]]}


def keep_json(body):
    return {"answer": json.loads(body)}


def keep_hash(body):
    return {"sha256": hashlib.sha256(body).hexdigest()}


def keep_history(body):
    return {"answer": [{field: commit.get(field) for field in COMMIT_FIELDS} for commit in json.loads(body)["commits"]]}


def keep_records(body):
    """The count and the hash of a .npy file's particles, in whatever order they came."""
    start = 10 + int.from_bytes(body[8:10], "little")
    records = sorted(body[at:at + RECORD_BYTES] for at in range(start, len(body), RECORD_BYTES))
    return {"count": len(records), **keep_hash(b"".join(records))}


def listed(*numbers):
    return ",".join(f"{number:.8g}" for number in numbers)


class Researcher:
    """Asks any server about the latest step, one that was named lately, or one that may not exist yet. If runs are
    being listed, it asks about any of them, and also about their kept steps."""

    def __init__(self, recorder, number):
        self.recorder, self.options, self.name = recorder, recorder.options, f"researcher{number}"
        self.random = random.Random(f"{self.options.seed}/{number}")
        self.file_radius = self.options.extent * min(1, self.options.bytes_per_s / 1e6)
        self.topic = None  # The run that the next question is about.

    def run(self):
        pause_s = 0
        while self.rest(pause_s):
            kind = self.random.choices(list(QUESTION_SHARES), QUESTION_SHARES.values())[0]
            self.topic = self.recorder.choose_run(self.random)
            path, keep = getattr(self, kind)()
            first, second = self.random.choices(self.options.urls, k=2)
            exchange, length = self.recorder.ask(self.name, first, kind, path, keep, self.topic)
            step = exchange.get("step")
            if step is not None and (kind == "centres" or self.random.random() < REPEATED_SHARE):
                path = path.replace("/latest/", f"/{step}/")
                length += self.recorder.ask(self.name, second, kind, path, keep, self.topic)[1]
            share_s = max(self.random.expovariate(self.options.rate), length / self.options.bytes_per_s)
            pause_s = share_s * self.options.clients

    def rest(self, pause_s):
        """Returns whether to go on. A large file earns a pause of minutes, which SIGUSR1 cuts short."""
        end, rousings = now() + pause_s, self.recorder.rousings
        while not self.recorder.stopping.wait(min(end - now(), 1)):
            if now() >= end or self.recorder.rousings > rousings:
                return True
        return False

    def about_a_step(self, question):
        recent, choice = self.recorder.recent_steps(self.topic), self.random.random()
        if (kept := self.recorder.kept_steps(self.topic)) and self.random.random() < KEPT_SHARE:
            step = self.random.choice(kept)
        elif not recent or choice < 0.5:
            step = "latest"
        else:
            step = self.random.choice(recent) if choice < 0.8 else max(recent) + self.random.randint(1, 5)
        return f"/v1/steps/{step}/{question}"

    def place(self):
        return [self.random.gauss(0, self.options.extent / 3) for _ in range(3)]

    def size(self):
        return self.options.extent * self.random.uniform(0.1, 1)

    def ids(self, count):
        return ",".join(str(self.random.randint(1, self.options.max_id)) for _ in range(count))

    # The questions. Each gives a path, and what to keep of the answer.

    def cutout_hdf5(self):
        sphere = listed(*(x / 10 for x in self.place()), self.file_radius)
        return self.about_a_step(f"particles?sphere={sphere}&format=hdf5"), self.keep_file

    def keep_file(self, body):
        """Keeps the whole file, and steers the radius so that files take about a tenth of a second's allowance."""
        packed = zlib.compress(body)
        self.file_radius *= 0.6 if len(packed) > self.options.bytes_per_s / 10 else 1.4
        self.file_radius = min(self.file_radius, 100 * self.options.extent)
        return {"file": base64.b64encode(packed).decode()}

    def everything(self):
        return self.about_a_step("particles?format=npy"), keep_records

    def cutout(self):
        centre, size = self.place(), self.size() / 2
        box = listed(*(x - size for x in centre), *(x + size for x in centre))
        region = self.random.choice([f"sphere={listed(*centre, size)}", f"box={box}", f"box={box}&types=2,3"])
        return self.about_a_step(f"particles?{region}&format=npy"), keep_records

    def id_list(self):
        return self.about_a_step(f"particles?ids={self.ids(40)}&format=npy"), keep_records

    def subsample(self):
        return self.about_a_step("particles?sample=0.01&fields=ids&format=npy"), keep_hash

    def tracks(self):
        recent = self.recorder.recent_steps(self.topic) or [0]
        return f"/v1/tracks?ids={self.ids(3)}&steps={','.join(map(str, self.random.choices(recent, k=2)))}", keep_json

    def sums(self):
        return self.about_a_step(f"sums?sphere={listed(*self.place(), 2 * self.size())}"), keep_json

    def profile(self):
        return self.about_a_step(f"profile?centre={listed(*self.place())}&rmax={listed(self.size())}&bins=8"), keep_json

    def rings(self):
        frame = f"centre={listed(*self.place())}&pole=0,1,0&cut=vz:0:&id_range=100,{self.random.randint(100, 10**5)}"
        bins = f"geometry=cylindrical&scale=linear&rmax={listed(self.size())}&bins=4&mean=z&fourier=2"
        return self.about_a_step(f"profile?{frame}&{bins}"), keep_json

    def histogram(self):
        axes = f"x=r&xrange={listed(0, self.size())}&xbins=5&y=vz&yrange=-200,200&ybins=4"
        return self.about_a_step(f"histogram?{axes}"), keep_json

    def projection(self):
        view = f"centre={listed(*self.place())}&width={listed(3 * self.size())}"
        return self.about_a_step(f"projection?axis=z&{view}&pixels=6&format=json"), keep_json

    def centres(self):
        return self.about_a_step("centres"), keep_hash

    def history(self):
        return f"/v1/history?from={max(self.recorder.recent_steps(self.topic), default=0)}&points=8", keep_history


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("urls", nargs="+", help="one for each server")
    parser.add_argument("--out", required=True)
    parser.add_argument("--seconds", type=float, default=600, help="SIGTERM ends it sooner")
    parser.add_argument("--clients", type=int, default=16)
    parser.add_argument("--rate", type=float, default=20, help="queries a second in all, at most")
    parser.add_argument("--bytes-per-s", type=float, default=36000, help="how fast the queries' record may grow")
    parser.add_argument("--extent", type=float, default=100, help="the rough radius of the system")
    parser.add_argument("--max-id", type=int, default=LOW_IDS, help="the runs must have all IDs from 1 to this")
    parser.add_argument("--ca", help="the certificate to trust for https URLs")
    parser.add_argument("--main-run", metavar="NAME", help="watch this run, and ask about all the others too")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()

    recorder = Recorder(options)
    signal.signal(signal.SIGTERM, lambda *_: recorder.stopping.set())
    signal.signal(signal.SIGUSR1, lambda *_: setattr(recorder, "rousings", recorder.rousings + 1))
    threads = [threading.Thread(target=watch_status, args=(recorder, url)) for url in options.urls]
    threads += [threading.Thread(target=Researcher(recorder, number).run) for number in range(options.clients)]
    if options.main_run:
        threads.append(threading.Thread(target=watch_runs, args=(recorder,)))
    for thread in threads:
        thread.start()
    try:
        recorder.stopping.wait(options.seconds)
    finally:
        recorder.stopping.set()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main()
