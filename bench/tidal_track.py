#!/usr/bin/python3
"""Strips an NFW subhalo in an isothermal host, and compares it with the tidal track of Errani and Navarro (2021).

The remnant is found by the query `bound`, which a small pool answers at each output.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import matplotlib.figure
import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.pool import Pool
from support.program import driftwell
from support.queries import arrays
from support.snapshots import read_hdf5

G = 43007.1
HOST_SPEED, ORBIT_RADIUS = 220, 40
PERIOD = 2 * np.pi * ORBIT_RADIUS / HOST_SPEED
PEAK_MASS = 1e-4  # Within the radius of the greatest circular speed.
CROSSING_OVER_PERIOD = 0.9
CUTOFF_IN_SCALES = 10  # The default of the model.
SOFTENING_OVER_PEAK_RADIUS = 0.008
ORBITS, OUTPUTS = 5, 10
SAMPLE = 200_000  # The top of the rotation curve is flat, so its radius needs more particles than the bound mass does.


def published_track(radius_ratio):
    """Their equation 5: the peak speed against the peak's radius, both relative to their first values."""
    return 2**0.4 * radius_ratio**0.65 / (1 + radius_ratio**2)**0.4


def subhalo():
    """Returns the model's parameters, and the radius and speed at the peak of the untapered NFW rotation curve.

    The track refers to that peak. The model's taper moves its own peak 7% inward, but the tapered part is soon stripped.
    """
    x = np.linspace(0, 3.5 * CUTOFF_IN_SCALES, 200_001)[1:]
    within = np.cumsum(x / (1 + x)**2)
    tapered_total = np.sum(x / (1 + x)**2 * np.exp(-(x / CUTOFF_IN_SCALES)**2))
    peak = np.argmax(within / x)
    radius = np.cbrt(G * PEAK_MASS * (CROSSING_OVER_PERIOD * PERIOD / (2 * np.pi))**2)
    parameters = (f"disc_mass=0,bulge_mass=0,halo_mass={PEAK_MASS * tapered_total / within[peak]:.6g},"
                  f"halo_scale={radius / x[peak]:.6g},softening={SOFTENING_OVER_PEAK_RADIUS * radius:.3g},"
                  f"x={ORBIT_RADIUS},vy={HOST_SPEED}")
    return parameters, radius, np.sqrt(G * PEAK_MASS / radius)


def bound_part(path):
    """The sorted radii of the sampled particles that `bound` finds, and the mass that each of them stands for."""
    with tempfile.TemporaryDirectory() as folder:
        with Pool(Path(folder, "pool"), "--ic", path, "--steps", 0, "--servers", 2, "--stay") as pool:
            pool.wait_for_step(0)
            bound = arrays(pool, "bound", count=SAMPLE, members="true")
    snapshot = read_hdf5(path)
    members = snapshot.position[np.isin(snapshot.id, bound["ids"])]
    return np.sort(np.linalg.norm(members - bound["centre"], axis=1)), bound["mass"] / len(members)


def peak_of(radii, mass):
    """Fits a cubic in ln r near the top of the rotation curve, which is too flat for its highest point to be used."""
    samples = np.geomspace(radii[100], radii[-1], 400)
    speeds = np.sqrt(G * mass * np.searchsorted(radii, samples) / samples)
    near = speeds > 0.93 * speeds.max()
    fitted = np.polyval(np.polyfit(np.log(samples[near]), speeds[near], 3), np.log(samples[near]))
    return samples[near][fitted.argmax()], fitted.max()


def plot(path, radius_ratios, speed_ratios):
    figure = matplotlib.figure.Figure(figsize=(6.5, 4.5), layout="constrained")
    axes = figure.subplots()
    line = np.geomspace(0.1, 1, 100)
    axes.loglog(line, published_track(line), color="black", label="Errani and Navarro (2021)")
    axes.loglog(radius_ratios, speed_ratios, "o", label="Driftwell, every half orbit")
    for axis, ticks in (axes.xaxis, [0.1, 0.2, 0.3, 0.5, 1]), (axes.yaxis, [0.3, 0.4, 0.6, 0.8, 1]):
        axis.set_ticks(ticks, map(str, ticks))
        axis.set_ticks([], minor=True)
    axes.set(xlabel="Radius of the peak, over its first value", ylabel="Peak circular speed, over its first value")
    axes.legend()
    figure.savefig(path, dpi=100)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-n", default="1e6")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()

    parameters, first_radius, first_speed = subhalo()
    ic = f"galaxy:n={options.n},seed={options.seed},{parameters}"
    print(f"{ic}\n\n| Orbits | Peak's radius | Peak speed | Their track | Difference | Mass within the peak | "
          "Bound fraction |")
    print("|---" * 7 + "|")
    points = []
    with tempfile.TemporaryDirectory() as folder:
        state = Path(folder) / "state.hdf5"
        driftwell("evolve", "--ic", ic, "--external", f"logarithmic:speed={HOST_SPEED},core=0.01", "--steps", 0,
                  "--out", state)
        total_mass = read_hdf5(state).mass.sum()
        for orbits in np.linspace(0, ORBITS, OUTPUTS + 1)[1:]:
            driftwell("evolve", "--ic", state, "--until", orbits * PERIOD, "--out", state, "--threads", options.threads,
                      timeout_s=None)
            radii, mass = bound_part(state)
            radius, speed = peak_of(radii, mass)
            r, v = radius / first_radius, speed / first_speed
            points.append((r, v))
            print(f"| {orbits:g} | {r:.3f} | {v:.3f} | {published_track(r):.3f} | {v / published_track(r) - 1:+.1%} | "
                  f"{r * v * v:.3f} | {mass * len(radii) / total_mass:.4f} |", flush=True)
    if options.plot:
        plot(options.plot, *zip(*points))


if __name__ == "__main__":
    main()
