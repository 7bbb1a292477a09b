#!/usr/bin/python3
"""Measures what a replay, a restoration or a second run costs the live run of a local pool.

Each server gets one of the cores on which this script may run. It prints one line of JSON for each case.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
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


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline, "the pool takes too long"
        time.sleep(0.1)


class Pool:
    def __init__(self, program: str, folder: Path, flags: list[str]) -> None:
        self.program, self.folder = program, folder
        self.shown: list[float] = []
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

    def replays(self) -> Any:
        with suppress(OSError):
            return self.ask("status")["replays"]
        return []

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
    """Two servers lose their slices. The pool needs at least five."""
    with started(options, CORES, "--keep-every", "25") as pool:
        time.sleep(3 * options.seconds)
        alone = pool.step_s(2 * options.seconds)
        losers = list(zip(pool.servers(), CORES))[-2:]
        for server, _ in losers:
            os.kill(server["pid"], signal.SIGKILL)
        time.sleep(0.5)
        for server, core in losers:
            shutil.rmtree(Path(server["dir"], "store"))
            command = ["taskset", "-c", str(core), *server["command"]]
            pool.restarted.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        goal = len(pool.shown) + 5
        wait_until(lambda: len(pool.shown) > goal and pool.replays())
        began = time.monotonic()
        beside = pool.step_s(3 * options.seconds, pool.replays)
        return {"step_s": alone, "pace_lost": 1 - alone / beside, "longest_gap_steps": max(pool.gaps(began)) / alone}


def two_runs(options: argparse.Namespace) -> dict[str, float]:
    with started(options, CORES[:len(CORES) // 2]) as pool:
        time.sleep(options.seconds)
        alone = pool.step_s(2 * options.seconds)
    with started(options, CORES) as pool:
        subprocess.run([pool.program, "submit", "--pool", pool.folder, "--ic", options.ic, "--name", "second",
                        "--share", "0.5"], check=True, capture_output=True)
        time.sleep(options.seconds)
        began, first = time.monotonic(), pool.ask("status", run="second")["step"]
        live = pool.step_s(2 * options.seconds)
        second = (time.monotonic() - began) / (pool.ask("status", run="second")["step"] - first)
    return {"step_on_half_s": alone, "live_over_half": live / alone, "second_over_half": second / alone}


def main() -> None:
    cases = {case.__name__: case for case in (replay, restoration, two_runs)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--ic", default=f"merger:n={500_000 * len(CORES)}")
    parser.add_argument("--seconds", type=float, default=10, help="the length of one measurement")
    parser.add_argument("--servers-a-core", type=int, default=1, help="for a machine with few cores")
    options = parser.parse_args()
    CORES[:] = sorted(CORES * options.servers_a_core)
    for name in options.cases:
        figures = {key: round(value, 3) for key, value in cases[name](options).items()}
        print(json.dumps({"case": name, "servers": len(CORES), **figures}), flush=True)


if __name__ == "__main__":
    main()
