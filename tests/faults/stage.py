"""A running pool under query load, with what a fault needs: roles to aim at, waits, and a log of events."""

import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
import types
from pathlib import Path

from faults.history import asked_step, told_step, whole_lines
from faults.machines import Links, Machine, copy_folder, shell
from faults.record import LOW_IDS, QUESTION_SHARES, RECALL_S, UNAVAILABLE, Recorder, keep_json, now
from support.program import wait_until

# More than can be in flight, so that going this far proves that new steps were computed.
PROGRESS_STEPS = 8
# A hang, not a slow recovery: the gaps are measured and reported, never asserted.
STALL_S = 120
# What a failed assertion, an uncaught exception or a sanitizer prints, and what `run` says of a server that crashed.
CRASH_REPORT = re.compile(r"driftwell: internal error at |terminate called|(ERROR|WARNING|SUMMARY): \w+Sanitizer"
                          r"|:\d+:\d+: runtime error: |was killed by signal (4|6|7|8|11)\b")


def crash_reports(logs):
    """The first such line of each log that has one, by the log's name."""
    reports = {}
    for log in logs:
        with open(log, errors="replace") as lines:
            if report := next(filter(CRASH_REPORT.search, lines), None):
                reports[log.name] = report.strip()
    return reports


class Stage:
    """Takes over a Pool that has just started. Writes events.jsonl and clients.jsonl in `out`, for check.py."""

    def __init__(self, pool, out, seed):
        self.pool, self.out = pool, out
        self.random = random.Random(seed)
        self.scratch = out / "scratch"
        self.scratch.mkdir()
        shell("mount", "-t", "tmpfs", "scratch", self.scratch)
        self._events = open(out / "events.jsonl", "w", buffering=1)
        self._events_lock = threading.Lock()
        self._audits = 0
        self.crashes = []

        pool.wait_for_step(2)
        for server in pool.servers:
            server.signal(signal.SIGSTOP)
        for server in pool.servers:
            server.kill()
        self.machines = [Machine(server, number, self.scratch / f"{server.name}.img", self._note_loss, self._note_exit)
                         for number, server in enumerate(pool.servers)]
        self.leaving = []  # Machines that are being removed, and so are not in that list. They may stop at any time.
        self.links = Links(self.machines)
        self.start(self.machines)

    @contextlib.contextmanager
    def clients(self, *flags):
        command = [sys.executable, Path(__file__).with_name("record.py"), "--out", self.out / "clients.jsonl", *flags,
                   "--max-id", min(LOW_IDS, self.pool.lines[0]["n"]),
                   "--seed", self.random.randrange(1 << 30), *(machine.url for machine in self.machines)]
        environment = {**os.environ, "DRIFTWELL_TOKEN": self.pool.token}
        with subprocess.Popen(list(map(str, command)), env=environment) as clients:
            try:
                yield clients
            finally:
                clients.terminate()
        assert clients.returncode == 0, "the clients failed"

    def note(self, event, **details):
        line = {"at": now(), "event": event, **details}
        with self._events_lock:
            self._events.write(json.dumps(line, default=str) + "\n")
            print(time.strftime("%H:%M:%S"), f"step {self.pool.step}:", event, details, flush=True)

    def _note_loss(self, machine):
        self.note("disk lost", name=machine.name)

    def _note_exit(self, machine, status):
        self._note_crash(f"{machine} ended by itself with status {status}")

    def _note_crash(self, what):
        self.crashes.append(what)
        self.note("crash", what=what)

    def look_for_crashes(self):
        """Ends every server. A sanitizer may report and go on, so the logs are searched too."""
        for machine in [*self.machines, *self.leaving]:
            machine.kill()
        for log, report in crash_reports(sorted(self.out.glob("*.log"))).items():
            self._note_crash(f"{log}: {report}")

    def start(self, machines):
        for machine in machines:
            machine.start()

    def linger(self, least_s, most_s):
        time.sleep(self.random.uniform(least_s, most_s))

    # Whom to aim at.

    def status(self, machine=None):
        return self.expect(lambda: self.pool.status(machine and machine.server), f"a status from {machine or 'anyone'}")

    def leader(self):
        by_name = {machine.name: machine for machine in self.machines}
        return self.expect(lambda: by_name.get(self.status().get("leader")), "a leader")

    def voters(self):
        """Those that are next in line for the lead."""
        def running():
            leader = self.leader()
            names = {server["name"] for server in self.status().get("servers", []) if server["voter"]}
            return [machine for machine in self.others([leader]) if machine.name in names and machine.server.alive()]

        return self.expect(running, "voters")

    def worker(self):
        others, voters = self.others([self.leader()]), self.voters()
        return self.random.choice([machine for machine in others if machine not in voters] or others)

    def anyone(self):
        return self.random.choice(self.machines)

    def lab_of(self, machine):
        return [other for other in self.machines if other.lab == machine.lab]

    def others(self, machines):
        return [machine for machine in self.machines if machine not in machines]

    # What must happen, and what must not.

    def expect(self, condition, what):
        return wait_until(condition, what, STALL_S)

    def step_at(self, machine):
        return (self.pool.status(machine.server) or {}).get("step") or 0

    def expect_progress(self, among=None):
        """Waits for new steps, as printed by `run` and as told by each of these machines."""
        target = self.pool.step + PROGRESS_STEPS
        self.expect(lambda: self.pool.step >= target, f"the run to reach step {target}")
        for machine in among or []:
            self.expect(lambda: self.step_at(machine) >= target, f"{machine} to know of step {target}")

    def expect_health(self):
        """Waits until every server has rejoined by itself and is fit for work."""
        self.expect_progress(self.machines)
        self.expect(lambda: all(server["state"] in ("working", "idle") for server in self.status()["servers"]),
                    "every server to be fit for work")
        self.expect_progress()

    def expect_shown_steps(self, run):
        """The clients accept a 503 and go on. So in the end, every server must give a final answer about `latest` and
        the newest step, and some server about each step that has just been refused."""
        def insist(machine, step):
            def is_final():
                exchange, _ = recorder.ask("last", machine.url, "sums", f"/v1/steps/{step}/sums", keep_json, run)
                return exchange["status"] not in UNAVAILABLE

            self.expect(is_final, f"{machine} to answer about step {step}")

        since = now() - RECALL_S
        with open(self.out / "clients.jsonl") as lines:
            refused = {asked_step(exchange) for exchange in whole_lines(lines)
                       if exchange["sent"] > since and exchange["status"] in UNAVAILABLE and exchange.get("run") == run}
        os.environ["DRIFTWELL_TOKEN"] = self.pool.token
        recorder = Recorder(types.SimpleNamespace(out=self.out / "clients-last.jsonl", ca=None))
        for machine in self.machines:
            insist(machine, "latest")
            insist(machine, self.pool.step)
        for step in sorted(refused - {None}):
            insist(self.anyone(), step)

    def expect_every_kind_of_answer(self):
        """A short campaign may not have got to the rarer questions yet, and the checker demands them all."""
        def all_answered():
            lacking = set(QUESTION_SHARES)
            with open(self.out / "clients.jsonl") as lines:
                for exchange in whole_lines(lines):
                    if told_step(exchange) is not None:
                        lacking.discard(exchange["kind"])
                    if not lacking:
                        return True
            return False

        self.expect(all_answered, "an answer to each kind of question")

    @contextlib.contextmanager
    def without_majority(self, machines):
        """Tells the checker that these machines can reach no majority for the length of the block."""
        since = now()
        yield
        self.note("no majority", since=since, urls=[machine.url for machine in machines])

    def black_out(self):
        """Cuts all power at one instant, and keeps a copy of the disks, from which the checker rebuilds the world."""
        for machine in self.machines:
            machine.pause()
        for machine in self.machines:
            machine.cut_power()
        self._audits += 1
        folder = self.out / f"disks{self._audits}"
        folder.mkdir()
        for machine in self.machines:
            copy_folder(machine.dir, folder / machine.name)
        self.note("disks", folder=folder.name)
