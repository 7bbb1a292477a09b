#!/usr/bin/python3
"""Measures what series and catalogues cost a local pool, in steps of its run.

The live series are ordered and deleted by turns within one run. The other two are timed while the run is paused.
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
from support.program import driftwell, wait_until  # noqa: E402

FRAMES = 100
PROFILE = dict(centre=(0, 0, 0), rmax=300)


def seconds_of(work: Callable[[], Any]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def seconds_a_step(pool: Any, steps: int) -> float:
    first = pool.step + 2
    pool.wait_for_step(first + steps, timeout_s=3600)
    return float(pool.arrivals[first + steps] - pool.arrivals[first]) / steps


def time_live_series(pool: Any, run: Any, steps: int, turns: int) -> float:
    """Returns what a step takes without them."""
    ids = run.particles(sample=10_000 / run.status()["n"], fields="ids").ids
    plain = []
    for _ in range(turns):
        plain.append(seconds_a_step(pool, steps))
        span = dict(first=pool.step + 1, last=pool.step + 2 + steps, wait=False)
        both = run.series("profile", **span, **PROFILE), run.series("tracks", **span, ids=ids)
        loaded = seconds_a_step(pool, steps)
        lag_s = seconds_of(lambda: [series.result() for series in both])
        print(f"A profile and {len(ids)} tracks at every step: {plain[-1]:.3f} s a step became {loaded:.3f} s, "
              f"which loses {1 - plain[-1] / loaded:.1%}. They were whole {lag_s:.1f} s later.", flush=True)
        for series in both:
            series.delete()
    return float(np.median(plain))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--each", type=float, default=1e6, help="particles for each server")
    parser.add_argument("--satellites", type=int, default=15)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--steps", type=int, default=30, help="in each half of a turn")
    options = parser.parse_args()
    model = satellites.family(21, options.satellites, round(options.servers * options.each))
    with tempfile.TemporaryDirectory() as folder, Pool(Path(folder, "run"), "--ic", model, "--servers", options.servers,
                                                       "--labs", min(options.servers, 4), "--stay") as pool:
        pool.wait_for_step(10, timeout_s=3600)
        run = client.connect(pool.servers[0].url, pool.token, progress=False, patience_s=600)
        step_s = time_live_series(pool, run, options.steps, options.turns)

        def report(what: str, work: Callable[[], Any]) -> None:
            took_s = seconds_of(work)
            print(f"{what}: {took_s:.1f} s, or {took_s / step_s:.1f} steps.", flush=True)

        pool.wait_for_step(FRAMES + 10, timeout_s=3600)
        report("The catalogue of step 0, beside the run", run.at(0).groups)
        driftwell("pause", "--pool", pool.dir)
        time.sleep(3 * step_s)
        report("The catalogue of the newest step", run.at(pool.step).groups)
        other = client.connect(pool.servers[1].url, pool.token, progress=False)
        report("The same on a server that must first make that of step 0", other.at(pool.step - 1).groups)
        print("Their counts:", run.at(pool.step).groups().counts.tolist())
        wait_until(lambda: run.status()["oldest"] > FRAMES, "the recent steps to go")
        report(f"{FRAMES} past profiles", lambda: run.series("profile", 1, FRAMES, **PROFILE))
        peaks = [Path(f"/proc/{one.pid}/status").read_text().split("VmHWM:")[1].split()[0] for one in pool.servers]
        print(f"A server's memory was at most {max(map(int, peaks)) / 1024:.0f} MiB.")


if __name__ == "__main__":
    main()
