#!/usr/bin/python3
"""Measures what guests add to a pool, and what a dark lab costs an upload.

    bench/lending.py guests [--servers 8] [--particles 16e6] [--joiners guests] [--logs FOLDER]
    bench/lending.py upload [--servers 12] [--particles 4e6]

`guests` counts the steps of half a minute, doubles the pool with guests, and counts those of the minute that begins as
they are started, and of half a minute more. Every server has a core of its own, so it needs twice as many cores as
--servers. With `--joiners nobody` it shows how the run's own cost changes meanwhile.
`upload` times `submit` of a file to a pool of four labs, by turns with all present and with one lab frozen.
"""

import argparse
import os
import shutil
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


def await_commit(pool: Any, after: float) -> tuple[int, float]:
    """The first step that is committed after that moment, and when."""
    def newest_step() -> int:
        time.sleep(0.02)
        return int(get_json(pool, "/v1/status?current=1")["step"])

    time.sleep(max(after - time.monotonic(), 0))
    last = newest_step()
    while (step := newest_step()) == last:
        pass
    return step, time.monotonic()


def double_the_pool(pool: Any, servers: int, particles: float, joiners: str) -> None:
    pool.operate("submit", "--ic", f"merger:n={particles:g}")
    pool.advance(20)
    marks = {-30: await_commit(pool, 0)}
    marks[0] = await_commit(pool, marks[-30][1] + 30)
    for number in range(servers, 2 * servers) if joiners != "nobody" else ():
        start(pool, number, *["--guest"] * (joiners == "guests"))
    for second in (10, 20, 40, 60, 90):
        marks[second] = await_commit(pool, marks[0][1] + second)

    def pace(first: int, last: int) -> float:
        return 60 * (marks[last][0] - marks[first][0]) / (marks[last][1] - marks[first][1])

    print(f"{pace(-30, 0):.0f} steps a minute before. Once {joiners} joined, times that:")
    print(", ".join(f"{pace(first, last) / pace(-30, 0):.2f} from {first} to {last} s"
                    for first, last in [(0, 10), (10, 20), (20, 40), (40, 60), (60, 90), (0, 60)]))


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
    parser.add_argument("--joiners", choices=["guests", "members", "nobody"], default="guests")
    parser.add_argument("--logs", type=Path, help="a folder for copies of the servers' logs")
    options = parser.parse_args()
    is_upload = options.trial == "upload"
    servers = options.servers or (12 if is_upload else 8)
    with tempfile.TemporaryDirectory() as folder, Consortium(folder, ["s0", "s1", "s2"]) as pool:
        for lab in range(LABS):
            pool.invite(f"lab{lab}")
        for number in range(servers):
            start(pool, number, *["--found"] * (number == 0))
        pool.wait_for_members(*pool.servers)
        if is_upload:
            upload_with_a_dark_lab(pool, servers, options.particles or 4e6)
        else:
            double_the_pool(pool, servers, options.particles or 2e6 * servers, options.joiners)
        for log in pool.folder.glob("*.log") if options.logs else ():
            shutil.copy(log, options.logs)


if __name__ == "__main__":
    main()
