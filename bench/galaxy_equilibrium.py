#!/usr/bin/python3
"""Evolves the model `galaxy` alone, and measures how well it keeps its surface density and its energy."""

import argparse
import sys
import tempfile
from pathlib import Path

import matplotlib.figure
import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from support.discs import Disc
from support.program import driftwell, json_lines
from support.snapshots import read_hdf5

GYR_IN_TIME_UNIT = 0.977792
SCALE, HEIGHT = 3, 0.54  # Those of the default disc.
RINGS_GYR, OUTPUTS = 0.25, 20


def evolve(ic, out, threads, *flags):
    done = driftwell("evolve", "--ic", ic, "--out", out, "--json", "--threads", threads, *flags, timeout_s=None)
    print(done.stderr, end="", file=sys.stderr)
    return json_lines(done.stdout)


def measure(ic, total_gyr, threads, folder):
    """Returns the first and last discs, the outputs' times, the rings' changes at each, and the line of every step."""
    state = folder / "state.hdf5"
    evolve(ic, state, threads, "--steps", 0, "--forces")
    first = last = Disc(read_hdf5(state))
    edges = first.equal_mass_edges()
    times, changes, lines = [0], [np.zeros(len(edges) - 1)], []
    for gyr in np.linspace(0, RINGS_GYR, OUTPUTS + 1)[1:]:
        lines += evolve(state, state, threads, "--until", gyr / GYR_IN_TIME_UNIT)[1:]
        last = Disc(read_hdf5(state))
        times.append(gyr)
        changes.append(last.ring_masses(edges) / first.ring_masses(edges) - 1)
    if total_gyr > RINGS_GYR:
        lines += evolve(state, "/dev/null", threads, "--until", total_gyr / GYR_IN_TIME_UNIT)[1:]
    return first, last, np.array(times), np.array(changes), lines


def plot(path, first, last, times, changes, step_gyr, energy_error):
    figure = matplotlib.figure.Figure(figsize=(10, 7), layout="constrained")
    (density, speeds), (rings, energy) = figure.subplots(2, 2)
    edges = np.linspace(0, 6 * SCALE, 41)
    middles = (edges[1:] + edges[:-1]) / 2
    for disc, style, label in (first, "-", "at the start"), (last, "o", f"after {RINGS_GYR} Gyr"):
        density.semilogy(middles, 1e4 * disc.surface_density(edges), style, markersize=3, label=label)
        curves = {"mean $v_\\phi$": disc.ring_means(disc.v_phi, edges),
                  "$\\sigma_R$": np.sqrt(disc.ring_means(disc.v_R**2, edges)),
                  "$\\sigma_z$": np.sqrt(disc.ring_means(disc.v_z**2, edges))}
        for index, (name, values) in enumerate(curves.items()):
            speeds.plot(middles, values, style, markersize=3, color=f"C{index}", label=name if disc is first else None)
    density.set(xlabel="R (kpc)", ylabel="Surface density (solar masses / pc²)")
    speeds.set(xlabel="R (kpc)", ylabel="km/s (lines at the start, dots at the end)")
    density.legend()
    speeds.legend()
    rings.plot(times, 100 * changes, linewidth=1)
    rings.set(xlabel="Time (Gyr)", ylabel="Change in each of 12 rings of equal mass (%)", ylim=(-8, 8))
    energy.plot(step_gyr, energy_error, linewidth=1)
    energy.set(xlabel="Time (Gyr)", ylabel="Relative error of the energy", ylim=(-2e-4, 2e-4))
    figure.savefig(path, dpi=90)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ic", default="galaxy:n=1e6,seed=1")
    parser.add_argument("--gyr", type=float, default=1, help="how long to follow the energy")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        first, last, times, changes, lines = measure(options.ic, options.gyr, options.threads, Path(folder))

    step_gyr = GYR_IN_TIME_UNIT * np.array([line["time"] for line in lines])
    energy_error = np.array([line["energy"] / lines[0]["energy"] - 1 for line in lines])
    print(f"{options.ic}: Q {first.toomre_q(2.5 * SCALE, HEIGHT):.2f} at 2.5 scale lengths, "
          f"circular speed {first.circular_speed(8.2, HEIGHT)[0]:.0f} km/s at 8.2 kpc")
    print("largest change of each ring (%):", np.round(100 * np.abs(changes).max(axis=0), 1))
    print(f"mean height {np.abs(first.z).mean():.3f} kpc, and then {np.abs(last.z).mean():.3f}")
    print(f"largest energy error in {step_gyr[-1]:.2f} Gyr: {np.abs(energy_error).max():.1e}; the step is at most "
          f"{lines[0]['time'] / min(line['advised_dt'] for line in lines):.2f} of the advised one")
    if options.plot:
        plot(options.plot, first, last, times, changes, step_gyr, energy_error)


if __name__ == "__main__":
    main()
