#!/usr/bin/env python3
"""Researchers querying a live pool: latencies by kind of query, and the steps an hour that they cost.

    DRIFTWELL_TOKEN=... bench/query_load.py [--rate 20] [--seconds 60] [--quiet 30] [--check] URL...

70% of the queries are cutouts of 1e3 to 1e5 particles, 15% lists of 1,000 IDs, 13% profiles and 2% 1024^2 projections
of everything, all on `latest`. Half of those with a place go to three hot ones. Queries are sent on a Poisson schedule
whatever the pool does, and timed from when they were due, retries on other servers included. A 429 is not retried.
Needs only the standard library, but --check needs the program, NumPy, h5py and Pillow.
"""

import argparse
import bisect
import collections
import dataclasses
import hashlib
import http.client
import itertools
import json
import math
import os
import random
import ssl
import struct
import sys
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

MIX = {"cutout": 70, "ids": 15, "profile": 13, "projection": 2}
COLD_PLACES = 48
SMALL_CUTOUT = 100_000
SORTED_ANSWER = 200_000  # A larger one comes in the order of the slices, so its hash cannot be checked.
TIMEOUT_S = 15
ATTEMPTS = 4
MAX_SERVERS = 32  # A first contact can take seconds on a large network, which would count as the pool's latency.


class Client:
    """One researcher, who keeps a connection to one server and moves to another when it fails."""

    def __init__(self, options, number):
        self.options, self.url, self.connection = options, number, None

    def connect(self):
        url = urllib.parse.urlsplit(self.options.urls[self.url % len(self.options.urls)])
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_S, context=self.options.tls)
        return http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_S)

    def ask(self, path, parameters=None, body=None):
        """Returns the status (0 if no server answered), the headers and the body."""
        text = {k: ",".join(map(str, v)) if isinstance(v, list) else v for k, v in (parameters or {}).items()}
        headers = {"Authorization": f"Bearer {self.options.token}"}
        answer = 0, {}, b""
        for _ in range(ATTEMPTS):
            reused = self.connection is not None
            try:
                self.connection = self.connection or self.connect()
                self.connection.request("GET" if body is None else "POST", f"/v1/{path}?{urllib.parse.urlencode(text)}",
                                        body, headers)
                response = self.connection.getresponse()
                answer = response.status, response.headers, response.read()
                if response.status != 503:
                    break
                self.url += 1
            except (OSError, http.client.HTTPException) as error:
                closed_while_idle = reused and not isinstance(error, TimeoutError)
                self.url += not closed_while_idle
            self.connection.close()
            self.connection = None
        return answer

    def json(self, path, **parameters):
        for _ in range(30):
            status, _, body = self.ask(path, parameters)
            if status == 200:
                return json.loads(body)
            time.sleep(1)
        sys.exit(f"{path}: {status} {body.decode()}")


@dataclasses.dataclass
class Place:
    position: list
    velocity: list
    radii: list = None
    enclosed: list = None  # The particles within each radius.

    def radius_holding(self, count):
        return self.radii[max(bisect.bisect(self.enclosed, count) - 1, 0)]


class Workload:
    """Looks at the run once, and then makes up queries."""

    def __init__(self, client, seed):
        self.random = random.Random(seed)
        status = client.json("status")
        self.dt, least = status["run"]["dt"], min(length for length in status["run"]["softening"] if length > 0)
        sample = client.json("steps/latest/particles", sample=min(1, 20000 / status["n"]), format="json")
        self.ids, self.first_step, self.step = sample["ids"], sample["step"], sample["step"]
        self.view = client.json(f"steps/{self.step}/projection", pixels=1, format="json")
        centres = client.json(f"steps/{self.step}/centres")
        self.hot = [Place(*pair) for pair in zip(centres["centres"], centres["velocities"])]
        self.hot.append(Place([sum(x) / len(x) for x in zip(*centres["centres"])], [0, 0, 0]))
        positions = self.random.choices(sample["coordinates"], k=COLD_PLACES)
        self.cold = [Place(position, [0, 0, 0]) for position in positions]
        for place in self.hot + self.cold:
            self.measure(client, place, least)

    def measure(self, client, place, least):
        # Outward by stages, since one profile of everything for each place would itself be a heavy load.
        for outer in (self.view["width"] / 4**k for k in (4, 3, 2, 1, 0)):
            shells = client.json(f"steps/{self.first_step}/profile", centre=place.position,
                                 rmin=min(least, outer) / 100, rmax=outer, bins=400)
            place.radii, place.enclosed = shells["edges"][1:], list(itertools.accumulate(shells["count"]))
            if place.enclosed[-1] >= SMALL_CUTOUT:
                return

    def between(self, low, high):
        return math.exp(self.random.uniform(math.log(low), math.log(high)))

    def centre_and_radius(self, count):
        place = self.random.choice(self.hot if self.random.random() < 0.5 else self.cold)
        radius, elapsed = place.radius_holding(count), (self.step - self.first_step) * self.dt
        centre = [x + v * elapsed + self.random.gauss(0, radius / 20) for x, v in zip(place.position, place.velocity)]
        return centre, radius

    def draw(self, cutout_format):
        kind = self.random.choices(list(MIX), list(MIX.values()))[0]
        if kind == "cutout":
            centre, radius = self.centre_and_radius(self.between(1e3, SMALL_CUTOUT))
            return Query(kind, "particles", dict(sphere=[*centre, radius], format=cutout_format))
        if kind == "ids":
            return Query(kind, "particles", dict(format="npy"), self.random.sample(self.ids, min(1000, len(self.ids))))
        if kind == "profile":
            centre, radius = self.centre_and_radius(SMALL_CUTOUT)
            return Query(kind, "profile", dict(centre=centre, rmax=radius * self.between(1, 10), bins=32))
        return Query(kind, "projection", dict(axis=self.random.choice("xyz"), centre=self.view["centre"], pixels=1024,
                                              width=self.view["width"] * self.between(1, 1.5)))


@dataclasses.dataclass
class Query:
    kind: str
    path: str
    parameters: dict
    ids: list = None
    due: float = 0
    latency: float = 0
    status: int = 0
    step: int = None
    evidence: object = None  # What --check needs of the answer.


def evidence_of(query, headers, body):
    if query.path == "particles":
        return hashlib.sha256(body[10 + struct.unpack_from("<H", body, 8)[0]:]).digest()
    return json.loads(body) if query.kind == "profile" else (headers["Driftwell-Range"], body)


def run_load(options, workload):
    queries, pinned, lock = [], set(), threading.Lock()
    idle = collections.deque(Client(options, number * 7919) for number in range(options.clients))

    def send(query):
        client = idle.popleft()
        body = query.ids and json.dumps(query.ids).encode()
        query.status, headers, body = client.ask(f"steps/latest/{query.path}", query.parameters, body)
        query.latency = time.monotonic() - query.due
        if query.status == 200:
            workload.step = query.step = int(headers["Driftwell-Step"])
            if query.kind == "cutout" and int(headers["Driftwell-Count"]) > SMALL_CUTOUT:
                query.kind = "large cutout"
        if query.status == 200 and options.check and int(headers.get("Driftwell-Count", 0)) <= SORTED_ANSWER:
            query.evidence = evidence_of(query, headers, body)
            with lock:
                is_new = query.step not in pinned
                pinned.add(query.step)
            if is_new:
                client.ask(f"steps/{query.step}/pin", dict(seconds=3600), b"")
        idle.append(client)

    with ThreadPoolExecutor(options.clients) as threads:
        start = due = time.monotonic()
        sent = []
        while (due := due + workload.random.expovariate(options.rate)) < start + options.seconds:
            queries.append(workload.draw("npy" if options.check else options.format))
            queries[-1].due = due
            time.sleep(max(0, due - time.monotonic()))
            sent.append(threads.submit(send, queries[-1]))
        for future in sent:
            future.result()
    return queries


def timed_steps(client, activity):
    """Returns what `activity` does, and the seconds that each step took meanwhile."""
    first = client.json("status")["step"]
    result = activity()
    return result, [commit["interval_s"] for commit in client.json("history", **{"from": first + 2})["commits"]]


def query_cpu(options):
    """The CPU seconds that each server says that queries have cost it."""

    def ask(number):
        status, _, body = Client(options, number).ask("status")
        return status == 200 and json.loads(body)

    with ThreadPoolExecutor(32) as threads:
        statuses = threads.map(ask, range(len(options.urls)))
        return {status["server"]: status["query_cpu_s"] for status in statuses if status}


def summarise(queries):
    times = sorted(1000 * query.latency for query in queries if query.status == 200)
    shares = dict(p50_ms=0.5, p90_ms=0.9, p99_ms=0.99, max_ms=1) if times else {}
    return dict(sent=len(queries), refused=sum(query.status == 429 for query in queries),
                failed=sum(query.status not in (200, 429) for query in queries),
                **{name: round(times[math.ceil(share * len(times)) - 1], 1) for name, share in shares.items()})


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("urls", nargs="+", metavar="URL")
    parser.add_argument("--discover", action="store_true", help="use the servers that the first one's status lists")
    parser.add_argument("--servers", type=int, default=MAX_SERVERS, help="the most to ask, chosen at random")
    parser.add_argument("--rate", type=float, default=20, help="queries a second, in all")
    parser.add_argument("--clients", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--quiet", type=float, default=0, help="seconds to time steps without load, before and after")
    parser.add_argument("--format", default="hdf5", help="of cutouts")
    parser.add_argument("--check", action="store_true", help="pin the steps (at most 32), and check every answer")
    parser.add_argument("--ca", default=os.environ.get("DRIFTWELL_CA"), help="the pool's certificate, for https")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--log", help="write each query's time, kind, status, step and latency to this file")
    options = parser.parse_args()
    options.token = os.environ.get("DRIFTWELL_TOKEN", "").strip()
    options.tls = ssl.create_default_context(cafile=options.ca)
    return options


def main():
    options = parse_options()
    client = Client(options, 0)
    if options.discover:
        options.urls = [server["url"] for server in client.json("status")["servers"]]
    if len(options.urls) > options.servers:
        options.urls = random.Random(options.seed).sample(options.urls, options.servers)
    _, quiet = timed_steps(client, lambda: time.sleep(options.quiet))
    workload = Workload(client, options.seed)
    start, before = time.monotonic(), query_cpu(options)
    queries, loaded = timed_steps(client, lambda: run_load(options, workload))
    after, elapsed = query_cpu(options), time.monotonic() - start
    shares = sorted(100 * (after[name] - before[name]) / elapsed for name in after.keys() & before.keys())
    quiet += timed_steps(client, lambda: time.sleep(options.quiet))[1]

    report = dict(seed=options.seed, rate=options.rate, seconds=options.seconds)
    for kind in sorted({query.kind for query in queries}):
        report[kind] = summarise([query for query in queries if query.kind == kind])
    report["small"] = summarise([query for query in queries if query.kind in ("cutout", "ids", "profile")])
    for name, intervals in ("quiet", quiet), ("loaded", loaded):
        report[f"{name}_steps_per_hour"] = round(3600 * len(intervals) / sum(intervals)) if intervals else None
    if quiet and loaded:
        pace_kept = report["loaded_steps_per_hour"] / report["quiet_steps_per_hour"]
        report["steps_lost_percent"] = round(100 - 100 * pace_kept, 1)
    report["servers_asked"] = len(options.urls)
    report["metered_cpu_percent"] = dict(median=round(shares[len(shares) // 2], 1),
                                         most=[round(x, 1) for x in shares[-5:]])
    if options.log:
        with open(options.log, "w") as log:
            for query in queries:
                print(f"{query.due - time.monotonic() + time.time():.3f}", query.kind.replace(" ", "_"), query.status,
                      query.step, f"{query.latency:.4f}", sep="\t", file=log)
    if options.check:
        from query_check import check_answers
        report["checked"], report["wrong"] = check_answers(options.urls[0], queries)
    print("{" + ",\n ".join(f'"{name}": {json.dumps(value)}' for name, value in report.items()) + "}")
    return 1 if report.get("wrong") else 0


if __name__ == "__main__":
    sys.exit(main())
