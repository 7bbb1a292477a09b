#!/usr/bin/python3
"""Compares the first pericentre of an encounter's nuclei with the one that Driftwell expects, in real runs."""

import argparse
import re
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.encounters import first_pericentre, separations
from support.program import ROOT, driftwell

DT = 0.001
LONGEST_TIME = 0.7  # For an orbit with no pericentre, whose separation is listed at even intervals.
CASES = [
    "examples/encounter.toml:",
    "encounter:softening=0.3,",
    "encounter:softening=0.3,2.mass_factor=0.5,",
    "encounter:softening=0.3,2.mass_factor=0.02,2.eccentricity=0.6,2.pericentre=20,",
    "encounter:softening=0.3,2.mass_factor=0.1,2.eccentricity=0,2.pericentre=50,",
]


def measure(case, n, seed):
    ic = f"{case}n={n},seed={seed}".replace("examples/", f"{ROOT}/examples/")
    said = driftwell("evolve", "--ic", ic, "--steps", 0, "--out", "/dev/null").stderr
    expected = re.search(r"pericentre of (\S+) at the time (\S+)", said)
    end_time = 1.2 * float(expected[2]) + 0.03 if expected else LONGEST_TIME
    with tempfile.TemporaryDirectory() as folder:
        times, distances = separations(ic, DT, int(end_time / DT), folder)
    if not expected:
        return f"| `{case[:-1]}` | {seed} | no pericentre | {' '.join(f'{d:.1f}' for d in distances[::200])} | | |"
    (time, found), (pericentre, expected_time) = first_pericentre(times, distances), map(float, expected.groups())
    return (f"| `{case[:-1]}` | {seed} | {pericentre:g} | {found:.1f} | {found / pericentre - 1:+.0%} | "
            f"{time / expected_time - 1:+.0%} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help="each ends in a colon or a comma, and lacks n and seed")
    parser.add_argument("-n", default="4e4")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    print("| Model | Seed | Expected | The nuclei did | Difference | Of the time |\n" + "|---" * 6 + "|")
    with ProcessPoolExecutor(options.jobs) as pool:
        rows = [pool.submit(measure, case, options.n, seed) for case in options.cases for seed in options.seeds]
        for row in rows:
            print(row.result(), flush=True)


if __name__ == "__main__":
    main()
