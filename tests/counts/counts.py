#!/usr/bin/python3
"""Notices lost speed without a clock: counts the work, the bytes and the messages of fixed runs, and fails if one has
risen by over 3% from its figure in recorded.txt. docs/internals/testing.md explains the figures."""

import argparse
import collections
import concurrent.futures
import statistics
import subprocess
import sys
from pathlib import Path

RECORDED = Path(__file__).with_name("recorded.txt")
MOST_RISE = 0.03
HEADING = ("# A count that passes its figure by over 3% fails the tests. To write this file anew, run\n"
           "# `cmake --build build --target record_counts`, and commit it with the reason for each rise.\n")

# Any change to the protocol makes a history take another course, so each figure is a mean over several seeds.
RUNS = {
    "step": [["step_counts"]],
    "pool": [f"driftwell_sim --calm --servers 6 --particles 200000 --jobs 1 --seed {seed}".split()
             for seed in (1, 2, 3, 4)],
    "day": [f"driftwell_day --servers 16 --slow-from-start --slowdown 0 --day 120 --seed {seed}".split()
            for seed in (1, 2, 3, 4)],
}

Figures = dict[str, float]


def counts_of(programs: Path, command: list[str]) -> Figures:
    """A program prints each of its counts as a line `count NAME VALUE`. The last of a name holds."""
    done = subprocess.run([programs / command[0], *command[1:]], stdout=subprocess.PIPE, text=True)
    if done.returncode != 0:
        sys.exit(f"{done.stdout}`{' '.join(command)}` failed.")
    lines = (line.split() for line in done.stdout.splitlines() if line.startswith("count "))
    return {name: float(value) for _, name, value in lines}


def measure(programs: Path) -> Figures:
    values = collections.defaultdict(list)
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        jobs = [(run, pool.submit(counts_of, programs, command)) for run in RUNS for command in RUNS[run]]
    for run, job in jobs:
        for name, value in job.result().items():
            values[f"{run}.{name}"].append(value)
    return {name: statistics.mean(each) for name, each in values.items()}


def faults(recorded: Figures, counted: Figures) -> list[str]:
    lacking = [f"{name} is either not counted or not recorded." for name in sorted(recorded.keys() ^ counted.keys())]
    return lacking + [f"{name} has risen by {counted[name] / figure - 1:.1%}." for name, figure in recorded.items()
                      if counted.get(name, 0) > (1 + MOST_RISE) * figure]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the build's folder of programs")
    parser.add_argument("--record", action="store_true", help="take the counts as the new figures")
    options = parser.parse_args()
    lines = (line.split() for line in RECORDED.read_text().splitlines() if not line.startswith("#"))
    recorded = {name: float(figure) for name, figure in lines}
    counted = measure(options.programs)
    for name, value in counted.items():
        print(f"{name:42} {value:10.2f}", f"{value / recorded[name] - 1:+7.1%}" if name in recorded else "")
    if options.record:
        RECORDED.write_text(HEADING + "".join(f"{name} {value:.2f}\n" for name, value in counted.items()))
        return 0
    if found := faults(recorded, counted):
        print(*found, f"If that is meant, record it as {RECORDED} says.", sep="\n")
    elif any(value < (1 - MOST_RISE) * recorded[name] for name, value in counted.items()):
        print(f"A count has fallen. To guard that gain, record it as {RECORDED} says.")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
