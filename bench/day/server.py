"""One machine's part of the day: it times the bare step, runs the server at its speed, and plays the server's faults.

What should hold at any moment follows from the plan and the clock alone. So after a real loss of power, the same
command can simply be run again.
"""

import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import time

from day.disk import LoopDisk
from day.growth import GrowthRecorder
from day.plan import DISK_FAULTS, DRAIN_S, SLOW_DISK_MIB_S, Plan, read_start
from day.usage import UsageRecorder
from day.wander import share_at
from throttle import Throttle

BARE_STEPS = 11
TICK_S = 0.1
RESTART_AFTER_S = 2


def time_bare_step(program, plan):
    result = subprocess.run([program, "evolve", "--ic", f"merger:n={plan.particles},seed={plan.seed}", "--json",
                             "--steps", str(BARE_STEPS), "--threads", str(plan.threads), "--out", "/dev/null"],
                            check=True, stdout=subprocess.PIPE, text=True)
    return statistics.median(json.loads(line)["interval_s"] for line in result.stdout.splitlines()[1:])


def server_command(options, plan):
    """All but the server's name."""
    server = plan.machines[options.index]
    command = [options.program, "server", "--dir", options.data / "server",
               "--machine", server.name, "--address", server.address, "--threads", plan.threads,
               "--log-level", "trace" if plan.is_traced else "debug",
               "--invitation", options.day / f"{server.lab}.invitation"]
    first_of_lab = plan.first_of_each_lab()[server.lab]
    if options.index == 0:
        command.append("--found")
    elif first_of_lab is not server:
        command += ["--seed", f"{first_of_lab.name}={first_of_lab.address}"]
    if server.visits:
        command.append("--guest")
    return list(map(str, command))


class Supervisor:
    def __init__(self, options, plan, disk):
        self._plan = plan
        self._server = plan.machines[options.index]
        self._name = self._server.name
        self._command = server_command(options, plan)
        self._start_file = options.start_file
        self._logs = options.logs
        self._disk = disk
        # Without a disk of our own, the faults of the disk must come from outside.
        self._faults = [fault for fault in plan.faults
                        if fault.server == options.index and (disk or fault.kind not in DISK_FAULTS)]
        self._fault = None
        self._process = None
        self._throttle = None
        self._usage = UsageRecorder(self._logs / f"{self._name}.usage") if plan.is_traced else None
        self._growth = plan.is_long and GrowthRecorder(self._logs / f"{self._name}.growth", options.data / "server")
        self.is_ending = False

    def record(self, event, **details):
        with open(self._logs / f"{self._server.name}.events", "a") as file:
            print(json.dumps(dict(at=round(time.time(), 2), server=self._server.name, event=event, **details)),
                  file=file)

    def run(self):
        start = None
        try:
            while not self.is_ending:
                start = start or read_start(self._start_file)
                self._follow_plan(time.time() - start if start else -1)
                time.sleep(TICK_S)
        finally:
            self._kill()

    def _follow_plan(self, now_s):
        fault = next((fault for fault in self._faults if fault.start_s <= now_s < fault.end_s), None)
        kind = fault and fault.kind
        if fault is not self._fault:
            self._fault = fault
            self.record(kind or "healthy")
            if kind == "power-loss":
                self._lose_power()
        if self._disk:
            self._disk.cap(SLOW_DISK_MIB_S if kind == "slow-disk" else 0)
        if kind in ("kill", "power-loss"):
            self._kill()
            return

        if self._process and self._process.poll() is not None:
            self.record("unplanned exit", status=self._process.returncode)
            self._kill()
            time.sleep(RESTART_AFTER_S)
        if not self._process:
            self._start()
        speed = min(self._server.speed, fault.speed) if kind == "slow-cpu" else self._server.speed
        speed = speed * share_at(self._server.wander, now_s) if now_s < self._plan.seconds + DRAIN_S else 1
        self._throttle.speed = 0 if kind == "pause" else speed
        for recorder in (self._usage, self._growth):
            if recorder and now_s >= 0:
                recorder.sample_if_due(self._process.pid)

    def _start(self):
        with open(self._logs / f"{self._server.name}.log", "a") as log:
            self._process = subprocess.Popen([*self._command, "--name", self._name], stdin=subprocess.DEVNULL,
                                             stdout=log, stderr=log, start_new_session=True)
        self._throttle = Throttle(self._process.pid, self._server.speed).__enter__()

    def _signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)

    def _kill(self):
        if self._process:
            self._signal(signal.SIGKILL)
            self._throttle.__exit__()
            self._process.wait()
        self._process = None

    def _lose_power(self):
        # The server must not see its disk fail, since a machine without power tells nobody anything.
        if self._process:
            self._throttle.__exit__()
            self._signal(signal.SIGSTOP)
        self._disk.lose_power()
        self._kill()
        self._disk.restore_power()


class GuestSupervisor(Supervisor):
    """Each visit is a new server with a name of its own and an empty folder, as a batch job would be."""

    def __init__(self, options, plan, disk):
        super().__init__(options, plan, disk)
        self._folder = options.data / "server"
        self._visit = None

    def _follow_plan(self, now_s):
        # Guests stay once the day is over, so that the checks meet a steady pool.
        visits = self._server.visits
        visit = next((each for each in visits if each["start_s"] <= min(now_s, self._plan.seconds) < each["end_s"]), None)
        if visit is not self._visit:
            if visit:
                self._kill()
                shutil.rmtree(self._folder, ignore_errors=True)
                self._name = f"{self._server.name}-{visits.index(visit)}"
                self.record("guest comes")
            elif self._visit["is_warned"]:
                self._signal(signal.SIGTERM)
                self.record("guest leaves")
            else:
                self._kill()
                self.record("guest vanishes")
            self._visit = visit
        if visit:
            super()._follow_plan(now_s)


def serve(options):
    """Runs until SIGTERM or SIGINT, and then kills the server."""
    plan = Plan.read(options.day)
    options.logs.mkdir(parents=True, exist_ok=True)
    options.data.mkdir(parents=True, exist_ok=True)
    server = plan.machines[options.index]
    is_first_start = not (options.logs / f"{server.name}.events").exists()
    disk = options.disk_image and LoopDisk(options.disk_image, options.data, options.disk_gib << 30)
    supervisor = (GuestSupervisor if server.visits else Supervisor)(options, plan, disk)
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: setattr(supervisor, "is_ending", True))
    if not is_first_start:
        supervisor.record("machine started again")
    elif not server.visits:
        supervisor.record("bare step", seconds=time_bare_step(options.bare_program or options.program, plan),
                          is_by_own_program=not options.bare_program)
    with disk or contextlib.nullcontext():
        supervisor.run()
