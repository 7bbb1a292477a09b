#!/usr/bin/python3
"""Plays a local working day in which each of a few servers holds as much query work as one of 80 would.

    share_of_the_day.py --servers 3 --particles 3e6 --no-speeds --no-faults ...   options as in `working_day.py local`

A wide query scans the same part of every server in a pool of any size, and every list of IDs reaches every server. But
the particles of lists and cutouts are shared among all servers. So lists are made shorter, and cutouts rarer.
Every minute it prints what each kind of thread has taken of a core, and the traffic of the disks, for the mean server.
"""

import collections
import runpy
import sys
import threading
import time
from pathlib import Path

import query_mix

POOL_SERVERS = 80
REPORT_EVERY_S = 60
TICKS_PER_S = 100


def thin_queries(share: float) -> None:
    for kind in ("cutout", "large cutout", "subsample"):
        query_mix.MIX["status"] += (1 - share) * query_mix.MIX[kind]  # So that visits last as long as before.
        query_mix.MIX[kind] *= share
    draw_ids = query_mix.QueryMaker._some_ids

    def draw_fewer_ids(maker: query_mix.QueryMaker, low: float, high: float) -> list[int]:
        ids: list[int] = draw_ids(maker, low, high)
        return ids[:max(1, round(share * len(ids)))]

    setattr(query_mix.QueryMaker, "_some_ids", draw_fewer_ids)


def descendants(process: Path) -> list[Path]:
    children = [Path("/proc", pid) for file in process.glob("task/*/children") for pid in file.read_text().split()]
    return children + [each for child in children for each in descendants(child)]


def read_counters() -> dict[tuple[str, str], float]:
    """Seconds of CPU in hundredths, and megabytes, by their names and by the thread or process."""
    counters: dict[tuple[str, str], float] = {}
    for process in descendants(Path("/proc/self")):
        if (process / "cmdline").read_text().split("\0")[1:2] != ["server"]:
            continue
        for task in process.glob("task/*"):
            head, tail = (task / "stat").read_text().rsplit(")", 1)
            name = "loop" if task.name == process.name else head.split("(", 1)[1]
            counters[f"{name} %", task.name] = sum(map(int, tail.split()[11:13])) * 100 / TICKS_PER_S
        traffic = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
        counters["read MB/s", process.name] = int(traffic["read_bytes"]) / 1e6
        counters["written MB/s", process.name] = int(traffic["write_bytes"]) / 1e6
    return counters


def report_usage(servers: int) -> None:
    before: dict[tuple[str, str], float] = {}
    while True:
        time.sleep(REPORT_EVERY_S)
        now = None
        while now is None:
            try:
                now = read_counters()
            except OSError:
                time.sleep(0.01)  # A thread has just ended.
        used: dict[str, float] = collections.defaultdict(float)
        for key, value in now.items():
            used[key[0]] += (value - before.get(key, 0)) / REPORT_EVERY_S / servers
        print("; ".join(f"{name} {value:.1f}" for name, value in sorted(used.items()) if value >= 0.05), flush=True)
        before = now


if __name__ == "__main__":
    if "--servers" not in sys.argv[:-1]:
        sys.exit(__doc__)
    server_count = int(sys.argv[sys.argv.index("--servers") + 1])
    thin_queries(server_count / POOL_SERVERS)
    threading.Thread(target=report_usage, args=(server_count,), daemon=True).start()
    sys.argv.insert(1, "local")
    runpy.run_path(str(Path(__file__).with_name("working_day.py")), run_name="__main__")
