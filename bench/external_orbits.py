#!/usr/bin/python3
"""Integrates three orbits in each external potential for a gigayear, and compares them with galpy's."""

import argparse
import sys
import tempfile
from pathlib import Path

import matplotlib.figure
import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support import potentials
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5, write_hdf5

START = Snapshot.of([[8, 0, 0.3], [-3, 12, 5], [20, 5, -15]], [[30, 190, 20], [-120, -20, 60], [-20, 90, 40]], mass=0)
DURATION, OUTPUTS = 1, 200
TIME_STEPS = 1e-3, 1e-4, 1e-5


def integrate(kind, dt):
    """Positions indexed [output, particle, axis]."""
    steps = round(DURATION / dt)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        driftwell("evolve", "--ic", write_hdf5(folder / "start.hdf5", START), "--softening", 0.05, "--dt", dt,
                  "--G", potentials.G, *potentials.flags([kind]), "--steps", steps, "--threads", 1,
                  "--snapshot-every", steps // OUTPUTS, "--out", folder / "orbit.hdf5")
        return np.array([read_hdf5(path).position for path in sorted(folder.glob("orbit_*"))])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()

    figure = matplotlib.figure.Figure(figsize=(10, 6.5), layout="constrained")
    *panels, convergence = figure.subplots(2, 3).flat
    print("| Potential |", " | ".join(f"dt = {dt:.0e}" for dt in TIME_STEPS), "|\n" + "|---" * 4 + "|")
    for kind, panel in zip(potentials.POTENTIALS, panels):
        times = np.linspace(0, DURATION, 10 * OUTPUTS + 1)
        expected = potentials.galpy_orbits([kind], START.position, START.velocity, times)
        found = [integrate(kind, dt) for dt in TIME_STEPS]
        errors = [np.linalg.norm(positions - expected[::10], axis=2).max() for positions in found]
        print(f"| `{potentials.POTENTIALS[kind]}` |", " | ".join(f"{error:.1e}" for error in errors), "|")
        panel.plot(expected[:, 1, 0], expected[:, 1, 1], color="black", linewidth=0.6, label="galpy")
        panel.plot(found[1][:, 1, 0], found[1][:, 1, 1], ".", markersize=4, label="Driftwell")
        panel.set(title=kind, xlabel="x (kpc)", ylabel="y (kpc)", aspect="equal")
        convergence.loglog(TIME_STEPS, errors, "o-", markersize=3, label=kind)
    panels[0].legend(loc="center", fontsize="small")
    convergence.set(xlabel="Time step", ylabel="Greatest distance from galpy (kpc)")
    convergence.legend(fontsize="small")
    if options.plot:
        figure.savefig(options.plot, dpi=90)


if __name__ == "__main__":
    main()
