#!/usr/bin/python3
"""Measures how the time and the memory of series, catalogues, fields and expansions grow with the job.

The run has ended, so the servers do nothing else. Memory is the greatest rise of any server's resident size.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

import numpy as np

ROOT = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(ROOT / "tests"), str(ROOT / "python")]

import driftwell as client  # noqa: E402
from support import satellites  # noqa: E402
from support.pool import Pool  # noqa: E402

ROWS = 4


def megabytes(pid: int, field: str) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{field}:")[1].split()[0]) * 1024 / 1e6


def cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[11:13])) / 100


def measure(pids: list[int], what: str, work: Callable[[], Any]) -> None:
    for pid in pids:
        Path(f"/proc/{pid}/clear_refs").write_text("5")  # This resets the peak.
    resident = {pid: megabytes(pid, "VmRSS") for pid in pids}
    cpu_before, began = sum(map(cpu_seconds, pids)), time.monotonic()
    try:
        work()
    except client.DriftwellError as error:
        what += f" FAILED ({error})"
    rise = max(megabytes(pid, "VmHWM") - before for pid, before in resident.items())
    print(f"  {what}: {time.monotonic() - began:.1f} s, {sum(map(cpu_seconds, pids)) - cpu_before:.1f} core-s, "
          f"{rise:.0f} MB", flush=True)


def measure_all(servers: int, n: int, has_larger_questions: bool) -> None:
    rows = ROWS * (10 if has_larger_questions else 1)
    with tempfile.TemporaryDirectory() as folder, Pool(
            Path(folder, "run"), "--ic", satellites.family(21, 15, n), "--servers", servers, "--labs", min(servers, 4),
            "--steps", rows, "--stay") as pool:
        pool.wait_for_step(rows, timeout_s=3600)
        print(f"{n:.1e} particles, {pool.arrivals[rows] - pool.arrivals[rows - 1]:.2f} s for the last step", flush=True)
        run = client.connect(pool.servers[0].url, pool.token, progress=False, patience_s=150)
        pids, step = [server.pid for server in pool.servers], run.at(rows)
        points, profile = np.random.default_rng(1).normal(0, 30, (1000, 3)), dict(centre=(0, 0, 0), rmax=300)
        measure(pids, f"A series of {ROWS} profiles", lambda: run.series("profile", 1, ROWS, **profile))
        if has_larger_questions:
            measure(pids, f"A series of {rows}", lambda: run.series("profile", 1, rows, **profile))
        measure(pids, "Sorting the step", step.sums)
        measure(pids, "The field at 100 points", lambda: step.field(points[:100]))
        if has_larger_questions:
            measure(pids, "At 1,000", lambda: step.field(points))
        measure(pids, "An expansion", lambda: step.expansion(scale=20, centre=(0, 0, 0)))
        measure(pids, "A catalogue", lambda: print(f"  {len(step.groups(since=rows).ids)} groups"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--each", type=float, default=1e6, help="particles for each server in the smaller run")
    options = parser.parse_args()
    for factor in 1, 10:
        measure_all(options.servers, round(factor * options.servers * options.each), has_larger_questions=factor == 1)


if __name__ == "__main__":
    main()
