#!/usr/bin/python3
"""Measures what a replay, a restoration or other runs cost the live run of a local pool.

Each server gets one of the cores on which this script may run. It prints one line of JSON for each case.
"""

import argparse
import itertools
import json
import os
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

CORES = sorted(os.sched_getaffinity(0))
RETENTION_S = 45
COSTS = "mean_busy_s", "slowest_busy_s", "mean_cpu_s", "migrants", "most_particles"


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline, "the pool takes too long"
        time.sleep(0.1)


class Pool:
    def __init__(self, program: str, folder: Path, flags: list[str]) -> None:
        self.program, self.folder = program, folder
        self.shown: list[float] = []
        self.next_report = 0.0
        self.restarted: list[subprocess.Popen[bytes]] = []
        command = [program, "run", "--dir", str(folder), "--name", "live", "--threads", "1", "--json", "--stay", *flags]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        for _ in self.process.stdout or []:
            self.shown.append(time.monotonic())

    def servers(self) -> Any:
        return json.loads((self.folder / "servers.json").read_text())

    def ask(self, route: str, method: str = "GET", run: str = "live") -> Any:
        headers = {"Authorization": "Bearer " + (self.folder / "token").read_text().strip()}
        url = f"{self.servers()[0]['url']}/v1/runs/{run}/{route}"
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers, method=method), timeout=30) as answer:
            return json.load(answer)

    def submit(self, *flags: object) -> None:
        command = [self.program, "submit", "--pool", str(self.folder), *map(str, flags)]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr[-500:]

    def submit_as_researcher(self, name: str, *flags: object) -> "subprocess.Popen[bytes]":
        token = self.folder.parent / name
        issue = [self.program, "token", name, "--pool", self.folder, "--submitter", "--disk", "1TB", "--out", token]
        subprocess.run(list(map(str, issue)), check=True, capture_output=True)
        command = [self.program, "submit", "--pool", self.servers()[0]["url"], "--name", name, *map(str, flags)]
        return subprocess.Popen(command, stderr=subprocess.DEVNULL, env={**os.environ, "DRIFTWELL_KEY": f"{token}.key"})

    def is_busy_with(self, submitting: "list[subprocess.Popen[bytes]]") -> bool:
        """Whether these commands or their runs are unfinished. It prints the progress every ten seconds."""
        statuses = [command.poll() for command in submitting]
        assert not any(statuses), "a submission has failed"
        submitters = self.ask("status")["submitters"]
        runs, unfinished = (sum(submitter[key] for submitter in submitters) for key in ("runs", "unfinished_runs"))
        if time.monotonic() > self.next_report:
            self.next_report = time.monotonic() + 10
            print(f"{runs - unfinished} of {runs} runs have ended", file=sys.stderr)
        return None in statuses or unfinished > 0

    def costs(self, run: str = "live") -> dict[str, float]:
        """Means over the last steps."""
        first = max(self.ask("status", run=run)["step"] - 20, 2)
        steps = [commit["costs"] for commit in self.ask(f"history?from={first}", run=run)["commits"]]
        steps = [{**step["seconds"], **{key: step[key] for key in COSTS}} for step in steps]
        return {key: round(sum(step.get(key, 0) for step in steps) / len(steps), 3) for key in steps[-1]}

    def replays(self) -> Any:
        with suppress(OSError):
            return self.ask("status")["replays"]
        return []

    def await_steps(self, count: int) -> None:
        goal = len(self.shown) + count
        wait_until(lambda: len(self.shown) >= goal)

    def gaps(self, since: float) -> list[float]:
        return [later - earlier for earlier, later in itertools.pairwise(self.shown) if later > since]

    def step_s(self, seconds: float, goes_on: Callable[[], object] = lambda: True) -> float:
        began = time.monotonic()
        while time.monotonic() < began + seconds and goes_on():
            time.sleep(1)
        gaps = self.gaps(began)
        return sum(gaps) / len(gaps)


@contextmanager
def started(options: argparse.Namespace, cores: list[int], *flags: str) -> Iterator[Pool]:
    with tempfile.TemporaryDirectory() as scratch:
        pool = Pool(options.program, Path(scratch, "pool"), ["--ic", options.ic, "--servers", str(len(cores)), *flags])
        try:
            wait_until(lambda: pool.shown)
            for server, core in zip(pool.servers(), cores):
                for thread in os.listdir(f"/proc/{server['pid']}/task"):
                    with suppress(OSError):
                        os.sched_setaffinity(int(thread), {core})
            yield pool
        finally:
            for process in pool.process, *pool.restarted:
                process.terminate()
                process.wait()


@contextmanager
def twins(options: argparse.Namespace, *flags_of_first: str) -> Iterator[tuple[Pool, Pool]]:
    """Two pools with half of the cores each."""
    half = len(CORES) // 2
    with started(options, CORES[half:]) as second, started(options, CORES[:half], *flags_of_first) as first:
        yield first, second


def replay(options: argparse.Namespace) -> dict[str, float]:
    """A replay is asked for and given up three times, so that a machine whose speed drifts affects both sides."""
    with started(options, CORES) as pool:
        time.sleep(RETENTION_S)
        step = len(pool.shown) // 3
        time.sleep(RETENTION_S * 2 / 3)
        alone = beside = longest = longest_alone = replayed = 0.0
        for _ in range(3):
            began = time.monotonic()
            alone += pool.step_s(options.seconds) / 3
            longest_alone = max(longest_alone, *pool.gaps(began))
            began = time.monotonic()
            pin = pool.ask(f"steps/{step}/replay", "POST")["pin"]
            beside += pool.step_s(options.seconds) / 3
            progress = pool.ask(f"steps/{step}/replay")
            assert progress["stage"] == "computing", "the replay was too short"
            replayed += progress["steps_done"] / 3
            pool.ask(f"steps/{step}/pin?pin={pin}", "DELETE")
            time.sleep(10 * beside)
            longest = max(longest, *pool.gaps(began))
        return {"step_s": alone, "pace_lost": 1 - alone / beside, "longest_gap_steps": longest / alone,
                "longest_gap_alone_steps": longest_alone / alone, "replay_pace": replayed * alone / options.seconds}


def restoration(options: argparse.Namespace) -> dict[str, float]:
    """Servers of two labs lose their slices, one lab after the other, so that the newest step survives."""
    with started(options, CORES, "--keep-every", "25") as pool:
        time.sleep(3 * options.seconds)
        alone = pool.step_s(2 * options.seconds)
        losers = []
        for lab in sorted({server["lab"] for server in pool.servers()})[-2:]:
            of_lab = [(server, core) for server, core in zip(pool.servers(), CORES) if server["lab"] == lab]
            for server, core in of_lab[:max(1, len(CORES) // 8)]:
                os.kill(server["pid"], signal.SIGKILL)
                losers.append((server, core))
            pool.await_steps(5)
        for server, core in losers:
            shutil.rmtree(Path(server["dir"], "store"))
            command = ["taskset", "-c", str(core), *server["command"]]
            pool.restarted.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        wait_until(pool.replays)
        pool.await_steps(5)
        began = time.monotonic()
        beside = pool.step_s(3 * options.seconds, pool.replays)
        return {"step_s": alone, "pace_lost": 1 - alone / beside, "longest_gap_steps": max(pool.gaps(began)) / alone,
                "measured_s": time.monotonic() - began}


def two_runs(options: argparse.Namespace) -> dict[str, float]:
    """Two separate pools run at once too, since a core is slower while its neighbours are busy."""
    with twins(options) as (pool, _):
        time.sleep(options.seconds)
        alone = pool.step_s(2 * options.seconds)
        explain(options, "half", pool.costs())
    with started(options, CORES) as pool:
        pool.submit("--ic", options.ic, "--name", "second", "--share", 0.5)
        wait_until(lambda: pool.ask("status", run="second")["step"])
        time.sleep(options.seconds)
        began, first = time.monotonic(), pool.ask("status", run="second")["step"]
        live = pool.step_s(2 * options.seconds)
        second = (time.monotonic() - began) / (pool.ask("status", run="second")["step"] - first)
        for run in "live", "second":
            explain(options, run, pool.costs(run))
    return {"step_on_half_s": alone, "live_over_half": live / alone, "second_over_half": second / alone}


def suite(options: argparse.Namespace) -> dict[str, float]:
    """A researcher's small runs get a fifth of the pool. `evolve` is timed by its CPU time, beside the live run."""
    flags = ["--ic", "merger:n=1e5", "--steps", str(options.suite_steps)]
    with started(options, CORES) as pool:
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        subprocess.run([options.program, "evolve", *flags, "--threads", "1", "--out", f"{pool.folder}.hdf5"],
                       check=True, capture_output=True)
        evolve_s = (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu_s) * options.suite_runs * 5 / len(CORES)
        time.sleep(options.seconds)
        before = pool.step_s(options.seconds)
        began = time.monotonic()
        submitting = pool.submit_as_researcher("ada", *flags, "--vary", f"seed=1..{options.suite_runs}")
        beside = pool.step_s(3600, lambda: pool.is_busy_with([submitting]))
        suite_s, longest = time.monotonic() - began, max(pool.gaps(began))
        explain(options, "small", pool.costs(f"ada-seed-{options.suite_runs}"))  # Older runs lose their costs.
        time.sleep(options.seconds)
        alone = (before + pool.step_s(options.seconds)) / 2
        return {"step_s": alone, "pace_lost": 1 - alone / beside, "longest_gap_steps": longest / alone,
                "suite_s": suite_s, "evolve_s": evolve_s, "over_evolve": suite_s / evolve_s}


def finished_runs(options: argparse.Namespace) -> dict[str, float]:
    """A twin without those runs shows how the machine's speed drifts. Both are paused while the runs are made."""
    with twins(options) as (pool, twin):
        def step_over_twins() -> float:
            time.sleep(options.seconds)
            began = time.monotonic()
            return pool.step_s(3 * options.seconds) / statistics.mean(twin.gaps(began))

        def order(command: str) -> None:
            for each in pool, twin:
                subprocess.run([each.program, command, "--pool", each.folder], check=True, capture_output=True)

        before = step_over_twins()
        order("pause")
        began = time.monotonic()
        flags = ["--ic", "plummer:n=1000", "--steps", 2, "--vary", f"seed=1..{options.finished_runs // 10}"]
        submitting = [pool.submit_as_researcher(f"user{number}", *flags) for number in range(10)]
        while pool.is_busy_with(submitting):
            time.sleep(1)
        making_s = time.monotonic() - began
        order("resume")
        time.sleep(RETENTION_S)
        after = step_over_twins()
        return {"servers": len(pool.servers()), "step_s": twin.step_s(options.seconds), "pace_lost": 1 - before / after,
                "making_s": making_s}


def kept_steps(options: argparse.Namespace) -> dict[str, float]:
    """A run with very short steps keeps them all. Its steps 9,000 to 10,000 are compared with 200 to 1,200, by how many
    steps a twin that keeps none has made meanwhile."""
    with twins(argparse.Namespace(program=options.program, ic="plummer:n=4000"), "--keep-every", "1") as (pool, twin):
        while len(pool.shown) <= 10_000:
            pool.await_steps(500)
            print(f"{len(pool.shown)} steps, and {len(twin.shown)} of the twin", file=sys.stderr)
        early, late = (sum(pool.shown[first] < shown <= pool.shown[first + 1000] for shown in twin.shown)
                       for first in (200, 9000))
        return {"servers": len(pool.servers()), "step_ms": pool.shown[1200] - pool.shown[200],
                "pace_lost": 1 - early / late}


def explain(options: argparse.Namespace, run: str, costs: dict[str, float]) -> None:
    if options.costs:
        print(json.dumps({"run": run, **costs}), flush=True)


def main() -> None:
    cases = {case.__name__: case for case in (replay, restoration, two_runs, suite, finished_runs, kept_steps)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--ic", help="the live run (default: a merger of 500,000 particles for each core)")
    parser.add_argument("--cores", type=int, default=len(CORES), help="for the servers")
    parser.add_argument("--suite-runs", type=int, default=200)
    parser.add_argument("--suite-steps", type=int, default=50)
    parser.add_argument("--finished-runs", type=int, default=3000)
    parser.add_argument("--costs", action="store_true", help="also print where the runs' steps spend their time")
    parser.add_argument("--seconds", type=float, default=10, help="the length of one measurement")
    parser.add_argument("--servers-a-core", type=int, default=1, help="for a machine with few cores")
    options = parser.parse_args()
    options.ic = options.ic or f"merger:n={500_000 * options.cores}"
    CORES[:] = sorted(CORES[:options.cores] * options.servers_a_core)
    for name in options.cases:
        figures = {key: round(value, 3) for key, value in cases[name](options).items()}
        print(json.dumps({"case": name, "servers": len(CORES), **figures}), flush=True)


if __name__ == "__main__":
    main()
