#!/usr/bin/python3
"""Measures what guests add to a pool, and what a dark lab costs an upload.

    bench/lending.py guests [--servers 8] [--particles 1e6]
    bench/lending.py upload [--servers 12] [--particles 4e6]

`guests` counts the steps of one minute, doubles the pool with guests, and counts those of the minute that begins as
they are started. Every server has a core of its own, so it needs twice as many cores as --servers.
`upload` times `submit` of a file to a pool of four labs, by turns with all present and with one lab frozen.
"""

import argparse
import os
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.consortium import Consortium  # noqa: E402
from support.program import BINARY, driftwell, wait_until  # noqa: E402
from support.stored_steps import get_json  # noqa: E402

LABS = 4
UPLOADS = 3


def start(pool: Any, number: int, *flags: str) -> None:
    cores = sorted(os.sched_getaffinity(0))
    name, invitation = f"s{number}", pool.folder / f"lab{number % LABS}.invitation"
    pinned = ["taskset", "-c", cores[number % len(cores)]]
    pool.launch(name, [*pinned, BINARY, "server", *pool.flags(name, invitation), *flags])


def newest_step(pool: Any) -> int:
    return int(get_json(pool, "/v1/status?current=1")["step"])


def double_with_guests(pool: Any, servers: int, particles: float) -> None:
    pool.operate("submit", "--ic", f"merger:n={particles:g}")
    pool.advance(20)
    counts = []
    for minute in range(3):
        began, first = time.monotonic(), newest_step(pool)
        for number in range(servers, 2 * servers) if minute == 1 else ():
            start(pool, number, "--guest")
        time.sleep(began + 60 - time.monotonic())
        counts.append(newest_step(pool) - first)
    before, first, second = counts
    print(f"steps a minute: {before} without guests, {first} in their first minute ({first / before:.2f} times), "
          f"and {second} in their second ({second / before:.2f} times)")


def upload_with_a_dark_lab(pool: Any, servers: int, particles: float) -> None:
    file = pool.folder / "start.hdf5"
    driftwell("evolve", "--ic", f"merger:n={particles:g}", "--steps", 0, "--out", file)
    lab = [f"s{number}" for number in range(LABS - 1, servers, LABS)]
    times: dict[bool, list[float]] = {False: [], True: []}
    for is_dark in [False, True] * UPLOADS:
        for name in lab:
            pool.servers[name].signal(signal.SIGSTOP if is_dark else signal.SIGCONT)
        wait_until(lambda: list(pool.states().values()).count("down") == len(lab) * is_dark, "the lab's state")
        began = time.monotonic()
        pool.operate("submit", "--ic", file, "--steps", 0, "--name", "trial")
        times[is_dark].append(round(time.monotonic() - began, 2))
        pool.operate("delete", "trial")
    ratio = statistics.median(times[True]) / statistics.median(times[False])
    print(f"submit took {times[False]} s with all labs, and {times[True]} s with one dark ({ratio:.2f} times)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trial", choices=["guests", "upload"])
    parser.add_argument("--servers", type=int)
    parser.add_argument("--particles", type=float)
    options = parser.parse_args()
    is_upload = options.trial == "upload"
    servers = options.servers or (12 if is_upload else 8)
    with tempfile.TemporaryDirectory() as folder, Consortium(folder, ["s0", "s1", "s2"]) as pool:
        for lab in range(LABS):
            pool.invite(f"lab{lab}")
        for number in range(servers):
            start(pool, number, *["--found"] * (number == 0))
        pool.wait_for_members(*pool.servers)
        trial = upload_with_a_dark_lab if is_upload else double_with_guests
        trial(pool, servers, options.particles or (4e6 if is_upload else 1e6))


if __name__ == "__main__":
    main()
