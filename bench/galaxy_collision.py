#!/usr/bin/python3
"""Runs the two galaxies that come with GADGET-2 (ICs/galaxy_littleendian.dat) through their merger.

Draws galaxies.png and galaxies_energy.png, and prints the force errors on the way. Exits 1 if the energy strays by more
than 2e-3, if the forces miss the reference accuracy, or if the galaxies have not merged.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import matplotlib.figure
import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support import direct
from support.program import driftwell, json_lines
from support.snapshots import read_hdf5
from support.workloads import Workload

PHYSICS = Workload(None, softening=[0, 1.0, 0.4, 0, 0, 0], dt=0.001)  # The softenings of GADGET-2's galaxy.param.
TIMES = 0, 0.8, 1.2, 1.6, 2.0, 3.0
GYR = 0.978  # The unit of time.
DISC = 2
ENERGY_LIMIT = 2e-3
MERGED_WITHIN_KPC = 3
HALF_WIDTH_KPC = 110


def run(path, threads):
    """A snapshot for each of TIMES, and a line for each step."""
    snapshots, lines = [], []
    with tempfile.TemporaryDirectory() as folder:
        for span in np.diff(TIMES, prepend=0):
            out = Path(folder) / "state.hdf5"
            done = driftwell("evolve", "--ic", path, *PHYSICS.flags(), "--steps", round(span / PHYSICS.dt), "--forces",
                             "--threads", threads, "--json", "--out", out)
            lines += json_lines(done.stdout)[1:]
            snapshots.append(read_hdf5(path := out))
    return snapshots, lines


def draw_galaxies(snapshots, discs, path):
    figure = matplotlib.figure.Figure(figsize=(12, 8), facecolor="black")
    panels = figure.subplots(2, 3, gridspec_kw=dict(left=0, right=1, bottom=0, top=1, wspace=0, hspace=0)).flat
    for axes, time, snapshot in zip(panels, TIMES, snapshots):
        axes.scatter(*snapshot.position[snapshot.type != DISC, :2].T, s=1, c="#9090a8", alpha=0.15, linewidths=0)
        for rows, colour in zip(discs, ("#ffb347", "#6ec6ff")):
            axes.scatter(*snapshot.position[rows, :2].T, s=1, c=colour, alpha=0.5, linewidths=0)
        axes.text(0.04, 0.93, f"{time * GYR:.1f} Gyr", color="white", fontsize=13, transform=axes.transAxes)
        axes.set(xlim=(-HALF_WIDTH_KPC, HALF_WIDTH_KPC), ylim=(-HALF_WIDTH_KPC, HALF_WIDTH_KPC))
        axes.axis("off")
    axes.plot([45, 95], [-95, -95], color="white")
    axes.text(70, -91, "50 kpc", color="white", ha="center")
    figure.savefig(path, dpi=100)


def draw_energy(lines, path):
    """Returns the largest relative error."""
    keys = "time", "kinetic", "potential", "energy"
    time, kinetic, potential, total = ([line[key] for line in lines] for key in keys)
    time, error = np.multiply(time, GYR), np.subtract(total, total[0]) / abs(total[0])
    figure = matplotlib.figure.Figure(figsize=(7, 5.5), layout="constrained")
    upper, lower = figure.subplots(2, sharex=True)
    for values, label in (kinetic, "kinetic"), (total, "total"), (potential, "potential"):
        upper.plot(time, np.divide(values, abs(total[0])), label=label)
    upper.set(ylabel="Energy over |first total|")
    upper.legend(ncols=3)
    lower.plot(time, error, color="black", linewidth=0.8)
    lower.set(xlabel="Time (Gyr)", ylabel="Relative error of the total")
    lower.ticklabel_format(axis="y", scilimits=(0, 0))
    figure.savefig(path, dpi=120)
    return np.abs(error).max()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("galaxies", help="the path of galaxy_littleendian.dat")
    parser.add_argument("--images", type=Path, default=Path(), help="the folder for the pictures")
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()

    snapshots, lines = run(arguments.galaxies, arguments.threads)
    first = snapshots[0]
    discs = [(first.type == DISC) & (side * first.position[:, 0] > 0) for side in (-1, 1)]
    draw_galaxies(snapshots, discs, arguments.images / "galaxies.png")
    energy_error = draw_energy(lines, arguments.images / "galaxies_energy.png")

    print("| Time (Gyr) | Discs apart (kpc) | Force error: median | 99% | 99.9% |\n" + "|---" * 5 + "|")
    accurate = True
    for time, snapshot in zip(TIMES, snapshots):
        apart = np.linalg.norm(np.subtract(*(np.median(snapshot.position[rows], axis=0) for rows in discs)))
        report = direct.report(snapshot, PHYSICS, samples=4000)
        accurate &= not direct.misses(report)
        print(f"| {time * GYR:.1f} | {apart:.1f} |", " | ".join(f"{error:.1e}" for error in report["all"][0]), "|")
    print(f"\nLargest energy error: {energy_error:.1e}")
    sys.exit(0 if accurate and energy_error < ENERGY_LIMIT and apart < MERGED_WITHIN_KPC else 1)


if __name__ == "__main__":
    main()
