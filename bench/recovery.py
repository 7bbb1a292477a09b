#!/usr/bin/python3
"""Kills one worker of a local pool, and measures the recovery and the calm steps before it.

Give several programs to compare them. They take turns, and each run prints one line of JSON.
"""

import argparse
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from local_run import pids_and_status

STEPS_TO_SETTLE, STEPS_AFTER_THE_KILL = 10, 8


def peak_bytes(pid: int) -> int:
    """Without the pages of the program's files."""
    kilobytes = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text()))
    return 1024 * (int(kilobytes["VmHWM"]) - int(kilobytes["RssFile"]))


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def pids_with_the_leader_last(folder: Path) -> list[int]:
    pids, status = pids_and_status(folder)
    return [pids[name] for name in sorted(pids, key=lambda name: name == status["leader"])]


def measure(program: str, options: argparse.Namespace, folder: Path) -> dict[str, object]:
    command = [program, "run", "--dir", str(folder), "--ic", f"merger:n={options.particles}", "--physics-version", "9",
               "--steps", str(options.kill_at + STEPS_AFTER_THE_KILL), "--servers", str(options.servers),
               "--balance", options.balance, "--threads", "1", "--json"]
    steps: list[dict[str, Any]] = []
    survivors: list[int] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as run:
        assert run.stdout
        for step in map(json.loads, run.stdout):
            if step["step"] == options.kill_at:
                victim, *survivors = pids_with_the_leader_last(folder)
                peak = sum(map(peak_bytes, [victim, *survivors]))
                os.kill(victim, signal.SIGKILL)
            is_over = step["step"] >= options.kill_at + STEPS_AFTER_THE_KILL - 2
            steps.append(step | {"at": time.monotonic(), "cpu": [] if is_over else list(map(cpu_seconds, survivors))})
    assert run.returncode == 0
    calm, (kill, *after) = steps[STEPS_TO_SETTLE:options.kill_at], steps[options.kill_at:]
    first = next(step for step in after if step["epoch"] != kill["epoch"])
    fourth = after[3]  # The first commit may be of an adopted step, so it says little about the work that was done.
    return {"program": program,
            "calm_cpu_s": round(statistics.mean(step["costs"]["mean_cpu_s"] for step in calm), 4),
            "calm_step_s": round(statistics.mean(step["interval_s"] for step in calm), 3),
            "peak_bytes_a_particle": round(peak / options.particles),
            "kill_to_commit_s": round(first["at"] - kill["at"], 2),
            "kill_to_fourth_step_s": round(fourth["at"] - kill["at"], 2),
            "most_cpu_to_fourth_step_s": round(max(b - a for a, b in zip(kill["cpu"], fourth["cpu"])), 2),
            "longest_gap_s": round(max(b["at"] - a["at"] for a, b in itertools.pairwise([kill, *after])), 2),
            "last_digest": steps[-1]["digest"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--particles", type=int, default=1_200_000)
    parser.add_argument("--kill-at", type=int, default=48, help="48 gives logs of the mean length")
    parser.add_argument("--balance", default="fixed")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for program in options.programs * options.repeats:
        with tempfile.TemporaryDirectory() as scratch:
            print(json.dumps(measure(program, options, Path(scratch) / "run")), flush=True)


if __name__ == "__main__":
    main()
