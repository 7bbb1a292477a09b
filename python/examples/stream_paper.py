#!/usr/bin/env python3
"""Adds a stellar stream to a run of the Milky Way and the LMC, and shows what the LMC does to it.
docs/using/stream-tutorial.md explains it.

The token comes from DRIFTWELL_TOKEN, and the pool's folder from DRIFTWELL_POOL.
"""

import argparse
from typing import Any

import matplotlib.figure
import numpy as np

import driftwell

MILKY_WAY, LMC, STREAM = 1, 2, 3  # The added particles become the next galaxy.
START = 5  # A kept step, at which the LMC is still far away.
STARS = 2000
PLACE, VELOCITY = (20, -15, 55), (25, 115, 30)  # Of the cluster at that step, from the Milky Way's centre.


def centre_of_the_milky_way(step: Any) -> tuple[Any, Any]:
    peak = step.centres(count=1, galaxy=MILKY_WAY)
    return peak.centres[0], peak.velocities[0]


def add_stream(host: Any) -> dict[str, Any]:
    """Two branches with the same cluster of massless stars, which the tides draw out."""
    centre, velocity = centre_of_the_milky_way(host.wait(START))
    random = np.random.default_rng(1)
    stars = (centre + random.normal(PLACE, 0.2, (STARS, 3)), velocity + random.normal(VELOCITY, 5, (STARS, 3)), 0)
    branch = dict(types=4, branch=START, run=host.id)
    return {"with the LMC": driftwell.submit(*stars, **branch, name="stream"),
            "without it": driftwell.submit(*stars, **branch, name="control", remove={"galaxy": LMC})}


def draw(branches: dict[str, Any], out: str) -> None:
    figure = matplotlib.figure.Figure(figsize=(10, 4), layout="constrained")
    space, poles = figure.subplots(1, 2)
    mean_poles = []
    for label, branch in branches.items():
        today = branch.wait()
        centre, velocity = centre_of_the_milky_way(today)
        stars = today.particles(galaxy=STREAM)  # Only these leave the pool.
        places = stars.coordinates - centre
        pole = np.cross(places, stars.velocities - velocity)
        pole /= np.linalg.norm(pole, axis=1, keepdims=True)
        space.plot(places[:, 1], places[:, 2], ".", markersize=2, label=label)
        longitude, latitude = np.degrees([np.arctan2(pole[:, 1], pole[:, 0]), np.arcsin(pole[:, 2])])
        poles.plot(longitude % 360, latitude, ".", markersize=2)
        mean_poles.append(pole.sum(axis=0) / np.linalg.norm(pole.sum(axis=0)))
    space.set(xlabel="y (kpc)", ylabel="z (kpc)", aspect="equal")
    space.legend(markerscale=5)
    poles.set(xlabel="Longitude of each star's orbital pole (degrees)", ylabel="Latitude (degrees)")
    figure.savefig(out, dpi=90)
    print(f"The LMC turns the stream's pole by {np.degrees(np.arccos(np.dot(*mean_poles))):.1f} degrees.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("out", nargs="?", default="stream.png", help="the picture to write")
    options = parser.parse_args()
    draw(add_stream(driftwell.connect(options.url, run="lmc")), options.out)


if __name__ == "__main__":
    main()
