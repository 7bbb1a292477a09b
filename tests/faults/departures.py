#!/usr/bin/python3
"""Drains and removes several servers at once while others fail, under load, and checks the record. Needs root.

    tests/faults/departures.py --out /tmp/record --seed 1 --rounds 4

The servers of the other campaigns share one folder of snapshots. Here each has its own, which goes with it.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import http.client
import json
import random
import shutil
import signal
import sys
import threading
import time
import types
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign  # noqa: E402
from faults.machines import FIRST_GROUP_ID, Links  # noqa: E402
from faults.stage import crash_reports  # noqa: E402
from support.consortium import Consortium  # noqa: E402
from support.pool import ask  # noqa: E402
from support.program import BINARY, driftwell, evolve_digests, wait_until  # noqa: E402
from support.stored_steps import exported_digest, get_json, status_of, survives_loss_of_any  # noqa: E402

SERVERS, KEEP_EVERY, SNAPSHOT_EVERY, MAX_PINS = 7, 100, 50, 16
PHYSICS = ["--dt", 0.001]
DEPARTURE_S = 300
NAMED_STEP_S = 30


class Churn:
    def __init__(self, out, seed, rounds, seeds=SERVERS):
        self.out, self.random = out, random.Random(seed)
        self.ic = f"plummer:n=6000,seed={seed}"
        self.names = [f"s{number}" for number in range(SERVERS)]
        self.machines = {name: types.SimpleNamespace(number=number, group_id=FIRST_GROUP_ID + number)
                         for number, name in enumerate(self.names)}
        self.labs, self.links = Consortium(out, self.names[:seeds]), Links(list(self.machines.values()))
        self.rounds, self.stopping = rounds, threading.Event()
        self.may_lack_majority = False
        self.exchanges, self.pinned, self.broken, self.checked = [], set(), [], collections.Counter()

    def require(self, promise, holds, what):
        self.checked[promise] += 1
        if not holds:
            self.broken.append(promise)
            note("BROKEN", promise, what)

    def join(self, name, *flags):
        command = [BINARY, "server", *self.labs.flags(name, self.labs.invite(name)), *flags]
        self.labs.launch(name, command, name, group=self.machines[name].group_id)

    def start(self, name):
        self.labs.servers[name].start(group=self.machines[name].group_id)

    def exchange(self, kind, path, body=None):
        name = random.choice(list(self.labs.servers))  # A guest may not have been started yet.
        line = {"kind": kind, "server": name, "path": path, "sent": time.time(), "status": 0}
        with contextlib.suppress(OSError, http.client.HTTPException):
            answer = ask(self.labs.servers[name].url + path, self.labs.token, body, 25 if kind == "pin" else 5)
            line.update(status=answer.status, answer=json.loads(answer.body))
        self.exchanges.append({**line, "got": time.time()})
        return line["status"] == 200 and line["answer"]

    def read(self):
        while not self.stopping.wait(0.3):
            self.exchange("latest", "/v1/steps/latest")
            named = [line["answer"]["step"] for line in self.exchanges[-400:] if line["kind"] == "latest"
                     and line["status"] == 200 and line["sent"] > time.time() - NAMED_STEP_S + 6]
            for steps in filter(None, (named, list(self.pinned))):
                self.exchange("sums", f"/v1/steps/{random.choice(steps)}/sums")

    def pin(self):
        while not self.stopping.wait(15) and len(self.pinned) < MAX_PINS:
            if answer := self.exchange("pin", "/v1/steps/newest/pin?seconds=3600", b""):
                self.pinned.add(answer["step"])

    def disturb(self, leavers, kills_leader):
        """None of these faults loses data, so a departure that succeeds must leave every copy."""
        time.sleep(self.random.uniform(0, self.random.choice([1, 15])))
        leader = wait_until(lambda: status_of(self.labs)["leader"], "a leader")
        name = self.random.choice([leader, leader, self.random.choice(leavers), self.random.choice(self.names)])
        name, fault = (leader, "kill") if kills_leader else (name, self.random.choice(["kill", "pause", "cut off"]))
        server = self.labs.servers[name]
        if not server.alive() or (name in leavers and name != leader and fault != "kill"):
            return
        note(fault, name, "which leads" * (name == leader))
        self.may_lack_majority |= 2 * len({name, *leavers}) > SERVERS
        # A leaver that stays away counts as down, and then hands nothing over.
        absence_s = 0.3 if name in leavers else self.random.uniform(1, 6)
        if fault == "kill":
            server.kill()
            time.sleep(absence_s)
            self.start(name)
        elif fault == "pause":
            server.signal(signal.SIGSTOP)
            time.sleep(absence_s)
            server.signal(signal.SIGCONT)
        else:
            self.links.partition([self.machines[name]], [self.machines[other] for other in self.names if other != name])
            time.sleep(absence_s)
            self.links.heal()

    def send_away(self, command, name):
        began = time.time()
        done = driftwell(command, name, "--pool", self.labs.pool, check=False, timeout_s=DEPARTURE_S)
        note(command, name, f"gave {done.returncode} after {time.time() - began:.0f} s:", done.stderr[-300:].strip())
        is_truly_refused = self.may_lack_majority and "would lack a majority" in done.stderr
        self.require("P22, P70 a departure succeeds", done.returncode == 0 or is_truly_refused, name)
        return done.returncode == 0

    def snapshot_files(self, names):
        return [file for name in names for file in self.out.glob(f"{name}/snapshots/*/snapshot_*.hdf5")]

    def inspect_disks(self, servers):
        """The servers stand still meanwhile, so that repair cannot hide a missing copy."""
        step = max(self.pinned, default=KEEP_EVERY)
        for server in servers:
            server.signal(signal.SIGSTOP)
        survives = survives_loss_of_any(1, servers, [step], evidence=self.out / f"disks-{step}")
        self.require("P70 held steps keep two copies", survives, step)
        for server in servers:
            server.signal(signal.SIGCONT)

    def depart(self):
        leader = wait_until(lambda: status_of(self.labs)["leader"], "a leader")
        others = self.random.sample([name for name in self.names if name != leader], 2)
        leavers = self.random.choice([[leader, others[0]], [leader, *others], others])
        commands = ["remove", *self.random.choices(["remove", "leave"], k=len(leavers) - 1)]
        self.random.shuffle(commands)
        self.may_lack_majority = False
        note("ordered", *zip(commands, leavers), "under", leader)
        with concurrent.futures.ThreadPoolExecutor() as threads:
            results = threads.map(self.send_away, commands, leavers)
            for kills_leader in self.random.sample([True, False, False], 3):
                self.disturb(leavers, kills_leader)
            removed = [name for command, name, went in zip(commands, leavers, results) if went and command == "remove"]
        staying = [name for name in self.names if name not in removed]
        lacking = {file.name for file in self.snapshot_files(removed)}
        lacking -= {file.name for file in self.snapshot_files(staying)}
        self.require("snapshots are handed over", not lacking, sorted(lacking))
        self.inspect_disks([self.labs.servers[name] for name in staying])
        for name in leavers:
            self.labs.servers[name].kill()
            if name in removed:
                shutil.rmtree(self.out / name)
            self.start(name)

    def settle(self):
        self.labs.wait_for_members(*self.names)
        self.labs.advance(20)
        wait_until(lambda: not any(status_of(self.labs)["short_of_copies"].values()), "all copies")

    def lose_disk(self):
        name, is_empty = self.random.choice(self.names), self.random.random() < 0.5
        note("empty disk" if is_empty else "old disk", name)
        self.labs.servers[name].kill()
        shutil.copytree(self.out / name, self.out / "backup")
        self.start(name)
        self.settle()
        self.labs.advance(SNAPSHOT_EVERY)
        self.labs.servers[name].kill()
        shutil.rmtree(self.out / name)
        shutil.rmtree(self.out / "backup") if is_empty else (self.out / "backup").rename(self.out / name)
        self.start(name)

    @contextlib.contextmanager
    def run_under_load(self, members, clients):
        """Starts the pool, its run and the clients. Afterwards it writes their record, and pauses the run."""
        for name in members:
            self.join(name, *(["--found"] if name == self.names[0] else []))
        self.labs.wait_for_members(*members)
        self.labs.operate("submit", "--ic", self.ic, *PHYSICS, "--balance", "scrambled", "--keep-every", KEEP_EVERY,
                          "--snapshot-every", SNAPSHOT_EVERY)
        self.labs.advance()
        with concurrent.futures.ThreadPoolExecutor() as threads:
            running = [threads.submit(client) for client in clients]
            try:
                yield
            finally:
                self.stopping.set()
                (self.out / "clients.jsonl").write_text("".join(json.dumps(line) + "\n" for line in self.exchanges))
            for client in running:
                client.result()
        self.labs.operate("pause")

    def run(self):
        with self.run_under_load(self.names, [self.read, self.read, self.read, self.pin]):
            self.labs.advance(KEEP_EVERY)
            for number in range(self.rounds):
                if number == self.rounds - 1:
                    self.lose_disk()
                    self.settle()
                self.depart()
                self.settle()

    def check(self):
        last = get_json(self.labs, "/v1/status?current=1")["step"]
        note("checking", last, "steps;", dict(collections.Counter(line["status"] for line in self.exchanges)))
        due = set(range(0, last + 1, SNAPSHOT_EVERY))

        def all_snapshots():
            files = get_json(self.labs, "/v1/snapshots")["files"]
            return due <= {int(file["name"][9:15]) for file in files} and files or time.sleep(1)

        evolved = driftwell("evolve", "--ic", self.ic, *PHYSICS, "--steps", last, "--json", "--out",
                            self.out / "reference.hdf5", timeout_s=3600)
        digests = [json.loads(line)["digest"] for line in evolved.stdout.splitlines()]
        latest = [line for line in self.exchanges if line["kind"] == "latest" and line["status"] == 200]
        for line in latest:
            step = line["answer"]["step"]
            self.require("P3, P5 true digests", line["answer"]["digest"] == digests[step], line)
            self.require("P38 latest never goes back",
                         all(other["answer"]["step"] <= step for other in latest if other["got"] < line["sent"]), line)
        sums = {}
        for line in self.exchanges:
            self.require("P33, P36, P60 no false refusal", line["status"] in (0, 200, 429, 503), line)
            if line["kind"] == "sums" and line["status"] == 200:
                first = sums.setdefault(line["path"], line["answer"])
                self.require("P4, P49 equal sums", line["answer"] == first, line)
        for step in sorted({*self.pinned, *range(0, last, KEEP_EVERY)}):
            self.require("P60, P64 held steps stay", exported_digest(self.labs.pool, step) == digests[step], step)
        (self.out / "fetched").mkdir()
        for file in wait_until(all_snapshots, "every snapshot to be whole", DEPARTURE_S):
            answer = wait_until(lambda: (got := ask(file["url"], self.labs.token, None, 60)).status == 200 and got,
                                file["url"])
            (self.out / "fetched" / file["name"]).write_bytes(answer.body)
        for step in sorted(due):
            first = self.out / "fetched" / f"snapshot_{step:06}.0.hdf5"
            self.require("P80, P81 true snapshots", evolve_digests(first, 0)[0] == digests[step], step)
        reports = crash_reports(sorted(self.out.glob("*.log")))
        self.require("no server crashes", not reports, reports)
        note(dict(self.checked))


def note(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=4)
    options = parser.parse_args()
    churn = Churn(campaign.prepare(options.out), options.seed, options.rounds)
    with churn.labs:
        churn.run()
        churn.check()
    return 1 if churn.broken else 0


if __name__ == "__main__":
    sys.exit(main())
