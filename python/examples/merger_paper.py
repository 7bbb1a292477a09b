#!/usr/bin/env python3
"""Draws the figures of a small merger paper from an encounter and its control run. docs/start.md explains it.

The token comes from DRIFTWELL_TOKEN.
"""

import argparse

import matplotlib.figure
import numpy as np

import driftwell

GYR = 0.978  # The unit of time.
DISC, BULGE = 2, 3
BAR_RADIUS = 6


def nucleus(step, galaxy):
    return step.centres(count=1, galaxy=galaxy, types=[BULGE]).centres[0]


def bar_amplitude(step):
    frame = step.frame(radius=BAR_RADIUS, galaxy=1, types=[DISC, BULGE])
    ring = step.profile(rmax=BAR_RADIUS, bins=1, scale="linear", geometry="cylindrical", fourier=2, types=[DISC],
                        galaxy=1, **frame)
    return ring.fourier_amplitude[0, 2]


def through_time(run, measure):
    """The times of the run's kept steps, and what `measure` gives at each."""
    steps = [run.at(number) for number in run.kept_steps()]
    return GYR * np.array([step.record()["time"] for step in steps]), np.array([measure(step) for step in steps])


def draw_velocity_map(figure, axes, step):
    """The primary's disc, seen at an inclination of 45 degrees."""
    frame = step.frame(radius=BAR_RADIUS, galaxy=1, types=[DISC, BULGE])
    view = step.projection(axis=(0, -1, 1), width=40, pixels=64, mean="vlos", galaxy=1, types=[DISC], **frame)
    image = axes.imshow(view.mean_vlos, origin="lower", extent=[-20, 20, -20, 20], cmap="RdBu_r", vmin=-200, vmax=200)
    figure.colorbar(image, label="Line-of-sight velocity (km/s)")
    axes.set(xlabel="kpc", ylabel="kpc", title=f"The primary at {GYR * view.time:.2f} Gyr")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("out", help="the picture to write")
    options = parser.parse_args()
    merger, control = (driftwell.connect(options.url, run=name) for name in ("merger", "control"))
    merger.wait()
    control.wait()

    figure = matplotlib.figure.Figure(figsize=(10, 7), layout="constrained")
    (orbit, stripping), (bar, velocities) = figure.subplots(2, 2)
    times, separations = through_time(merger, lambda step: np.linalg.norm(nucleus(step, 1) - nucleus(step, 2)))
    orbit.plot(times, separations)
    orbit.set(xlabel="Time (Gyr)", ylabel="Separation of the nuclei (kpc)")

    times, masses = through_time(merger, lambda step: step.bound(galaxy=2).type_masses)
    stripping.plot(times, masses[:, 1] / masses[0, 1], label="halo")
    stripping.plot(times, masses[:, DISC] / masses[0, DISC], label="disc")
    stripping.set(xlabel="Time (Gyr)", ylabel="The companion's self-bound fraction")
    stripping.legend()

    bar.plot(*through_time(merger, bar_amplitude), label="with the companion")
    bar.plot(*through_time(control, bar_amplitude), label="alone")
    bar.set(xlabel="Time (Gyr)", ylabel=f"The primary's m = 2 amplitude within {BAR_RADIUS} kpc")
    bar.legend()

    # This step lies between two kept ones, so the pool has to compute it again.
    kept = merger.kept_steps()
    quarter = len(kept) // 4
    draw_velocity_map(figure, velocities, merger.at((kept[quarter] + kept[quarter + 1]) // 2))
    figure.savefig(options.out, dpi=90)


if __name__ == "__main__":
    main()
