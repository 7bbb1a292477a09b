#!/usr/bin/python3
"""Compares `groups` with direct unbinding of each galaxy's own particles, for satellites that orbit in a live host.

Both go by the galaxies' labels, and by which particles began in each nucleus.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

ROOT = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(ROOT / "tests"), str(ROOT / "python")]

import driftwell as client  # noqa: E402
from support import satellites  # noqa: E402
from support.pool import Pool  # noqa: E402
from support.queries import as_snapshot  # noqa: E402


def compare(run: Any, count: int) -> list[float]:
    """Prints a line for each satellite and step. Returns the errors of those that keep 100 particles."""
    start, errors = as_snapshot(run.at(0).particles()), []
    first_ids: dict[int, int] = {}
    for step in run.kept_steps():
        began = time.monotonic()
        groups = run.at(step).groups()
        print(f"step {step}: {len(groups.ids)} groups in {time.monotonic() - began:.1f} s")
        world, unmatched = as_snapshot(run.at(step).particles()), set(range(1, len(groups.ids)))
        for galaxy in range(2, count + 2):
            own = start.id >> 40 == galaxy
            bound, centre = satellites.remnant(start[own], world[own], satellites.FAMILY_SOFTENING)
            if len(bound) == 0:
                continue
            distances = np.linalg.norm(groups.centres - centre, axis=1)
            nearest, error = int(distances.argmin()), -1.0
            if distances[nearest] < satellites.half_mass_radius(bound, centre):
                error = groups.masses[nearest] / bound.mass.sum() - 1
                unmatched.discard(nearest)
            of_its_own = run.at(step).sums(group=groups.ids[nearest], galaxy=galaxy).mass / bound.mass.sum() - 1
            lasts = first_ids.setdefault(galaxy, groups.ids[nearest]) == groups.ids[nearest]
            print(f"  galaxy {galaxy}: {len(bound)} of {own.sum()} bound, {error:+.3f}, or {of_its_own:+.3f} without "
                  f"what it has captured{'' if lasts else ', OTHER ID'}")
            errors += [error] if len(bound) >= 100 else []
        print("  the counts of other groups:", groups.counts[sorted(unmatched)], flush=True)
    return errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--n", type=int, default=60_000)
    parser.add_argument("--satellites", type=int, default=10)
    options = parser.parse_args()
    errors = []
    for seed in options.seeds:
        model = satellites.family(seed, options.satellites, options.n)
        with tempfile.TemporaryDirectory() as folder, Pool(
                Path(folder, "run"), "--ic", model, "--dt", 0.002, "--substeps", 150, "--steps", 3, "--keep-every", 1,
                "--accuracy", 0.01, "--stay") as pool:
            pool.wait_for_step(3, timeout_s=3600)
            errors += compare(client.connect(pool.servers[0].url, pool.token, progress=False), options.satellites)
    sizes = np.abs(errors)
    print(f"Of {len(sizes)} satellites, {np.sum(sizes != 1)} were found, and {np.sum(sizes <= 0.05)} within 5%. "
          f"The median error is {np.median(sizes):.3f}, and the largest {sizes[sizes != 1].max():.3f}.")


if __name__ == "__main__":
    main()
