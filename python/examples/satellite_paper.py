#!/usr/bin/env python3
"""Follows the Sagittarius dwarf from its observed coordinates to its stream. docs/using/satellite-tutorial.md explains
it.

With no arguments it prints where the dwarf was when the run begins. The token comes from DRIFTWELL_TOKEN.
"""

import argparse
from typing import Any

import matplotlib.figure
import numpy as np
from galpy import potential
from galpy.orbit import Orbit

import driftwell

DURATION = 2.0
GYR = 0.978  # The unit of time.
STARS = 3
DWARF = 1  # Groups are numbered by their mass at the start.
RO, VO = 8.122, 220.0  # galpy's units of length and velocity.
SUN = (-RO, 0, 0.0208, 12.9, 245.6, 7.78)
MIRROR = np.array([-1, 1, 1])  # galpy's axes are left-handed.
# The right ascension, the declination, the distance, the two proper motions and the velocity along the line of sight.
OBSERVED = [283.76, -30.48, 26.5, -2.69, -1.36, 142.0]


def host() -> list[Any]:
    """The run's external potentials."""
    mass = 43007.1 / (RO * VO**2)
    return [potential.NFWPotential(amp=55 * mass, a=16 / RO),
            potential.MiyamotoNagaiPotential(amp=7.5 * mass, a=3 / RO, b=0.28 / RO)]


def past_orbit(times: Any) -> Any:
    """The observed dwarf as a point, at these times of the run. It has a row of x, y, z, vx, vy and vz for each."""
    orbit = Orbit(OBSERVED, radec=True, ro=RO, vo=VO, zo=SUN[2], solarmotion=[-SUN[3], SUN[4] - VO, SUN[5]])
    orbit.integrate(np.linspace(0, -DURATION, 4001) * VO / RO, host())
    when = np.clip(np.asarray(times) - DURATION, -DURATION, 0) * VO / RO
    columns = [getattr(orbit, name)(when, quantity=False) for name in ("x", "y", "z", "vx", "vy", "vz")]
    return np.column_stack(columns) * np.tile(MIRROR, 2)


def draw_counts(axes: Any, bins: Any) -> None:
    axes.pcolormesh(bins.x_edges, bins.y_edges, np.log1p(bins["count"].T), cmap="Greys")


def draw(run: Any, out: str) -> None:
    figure = matplotlib.figure.Figure(figsize=(10, 7), layout="constrained")
    (orbit, stripping), (sky, integrals) = figure.subplots(2, 2)
    groups = run.series("groups")  # It waits for the run.
    dwarf = list(groups.ids).index(DWARF)
    times, centres, masses = groups.times, groups.centres[:, dwarf], groups.type_masses[:, dwarf]

    dense = np.linspace(0, times[-1], 500)
    orbit.plot(GYR * dense, np.linalg.norm(past_orbit(dense)[:, :3], axis=1), label="a point, in galpy")
    orbit.plot(GYR * times, np.linalg.norm(centres, axis=1), ".", label="the remnant")
    orbit.set(xlabel="Time (Gyr)", ylabel="Distance from the Galactic centre (kpc)")
    orbit.legend()
    miss = np.linalg.norm(centres[-1] - past_orbit(times[-1:])[0, :3])
    print(f"The remnant ends {miss:.2f} kpc from the point's orbit.")

    for name, kind in ("dark matter", 1), ("stars", STARS):
        stripping.plot(GYR * times, masses[:, kind] / masses[0, kind], label=name)
    stripping.set(xlabel="Time (Gyr)", ylabel="Self-bound fraction")
    stripping.legend()

    today = run.at(groups.steps[-1])
    stream = dict(debris=DWARF, types=[STARS])
    draw_counts(sky, today.histogram("l", (-180, 180), "b", (-90, 90), xbins=120, observer=SUN, **stream))
    sky.set(xlabel="l (degrees)", ylabel="b (degrees)", xlim=(180, -180))
    draw_counts(integrals, today.histogram("lz", (-2000, 0), "energy", (-8e4, -5e4), **stream))
    integrals.set(xlabel="Lz (kpc km/s)", ylabel="E (km²/s²)")
    figure.savefig(out, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", nargs="?")
    parser.add_argument("out", nargs="?", default="stream.png", help="the picture to write")
    options = parser.parse_args()
    if options.url is None:
        print("x={:.4f},y={:.4f},z={:.4f},vx={:.3f},vy={:.3f},vz={:.3f}".format(*past_orbit([0.0])[0]))
        return
    draw(driftwell.connect(options.url), options.out)


if __name__ == "__main__":
    main()
