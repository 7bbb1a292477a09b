#!/usr/bin/python3
"""Compares `groups` with direct unbinding, for satellites that orbit in a live host.

Both go by the galaxies' labels, and by which particles began in each nucleus. A satellite may have swallowed another,
or caught some of its debris. The reference takes from the catalogue only which satellites those are, and unbinds all
that they have lost together with the satellite's own particles. One that wrongly counts as swallowed is not found.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

import numpy as np

ROOT = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(ROOT / "tests"), str(ROOT / "python")]

import driftwell as client  # noqa: E402
from support import satellites  # noqa: E402
from support.pool import Pool  # noqa: E402
from support.queries import as_snapshot  # noqa: E402
from support.snapshots import Snapshot  # noqa: E402

SOFTENING = satellites.FAMILY_SOFTENING


def settle(candidates: Snapshot, bound: Snapshot, frame_of: Callable[[Snapshot], Snapshot]) -> Snapshot:
    """Unbinds all candidates again in the frame of some of the bound ones, until that changes nothing."""
    for _ in range(12):
        before, frame = bound, frame_of(bound)
        bound = satellites.unbind(candidates, np.inf, frame.mass @ frame.velocity / frame.mass.sum(), SOFTENING)
        if len(bound) < satellites.FEWEST_BOUND or len(bound) == len(before):
            break
    return bound


def held_of(candidates: Snapshot, guess: Snapshot) -> Snapshot:
    """What is bound in the frame of the nucleus, or of the centre of mass if that keeps more, and two thirds."""
    by_nucleus = settle(candidates, guess, lambda bound: bound[:max(100, len(bound) // 20)])
    if by_nucleus.mass.sum() >= 0.99 * candidates.mass.sum():
        return by_nucleus
    by_mass = settle(candidates, guess, lambda bound: bound)
    return by_mass if by_mass.mass.sum() > max(by_nucleus.mass.sum(), 2 / 3 * candidates.mass.sum()) else by_nucleus


def remnants(start: Snapshot, now: Snapshot, count: int) -> dict[int, tuple[Snapshot, satellites.Floats]]:
    """What each surviving satellite holds of its own particles, and its centre."""
    found = {}
    for galaxy in range(2, count + 2):
        own = now.id >> 40 == galaxy
        guess, centre = satellites.remnant(start[own], now[own], SOFTENING)
        if len(guess) > 0 and len(bound := held_of(now[own], guess)) >= satellites.FEWEST_BOUND:
            found[galaxy] = bound, centre
    return found


def compare(run: Any, count: int) -> list[float]:
    """Prints a line for each satellite and step. Returns the errors of those that keep 100 particles."""
    start, errors = as_snapshot(run.at(0).particles()), []
    first_ids: dict[int, int] = {}
    for step in run.kept_steps():
        began = time.monotonic()
        groups = run.at(step).groups()
        print(f"step {step}: {len(groups.ids)} groups in {time.monotonic() - began:.1f} s")
        world, unmatched = as_snapshot(run.at(step).particles()), set(range(1, len(groups.ids)))
        alone = remnants(start, world, count)
        for galaxy, (bound, centre) in alone.items():
            distances = np.linalg.norm(groups.centres - centre, axis=1)
            nearest, error = int(distances.argmin()), -1.0
            if distances[nearest] < satellites.half_mass_radius(bound, centre):
                members = run.at(step).particles(group=groups.ids[nearest], fields="ids").ids
                if donors := set((members >> 40).tolist()) - {1, galaxy}:
                    is_offered = np.isin(world.id >> 40, [galaxy, *donors])
                    for donor in donors & alone.keys():
                        is_offered &= ~np.isin(world.id, alone[donor][0].id)
                    bound = held_of(world[is_offered], bound)
                error = groups.masses[nearest] / bound.mass.sum() - 1
                unmatched.discard(nearest)
            lasts = first_ids.setdefault(galaxy, groups.ids[nearest]) == groups.ids[nearest]
            print(f"  galaxy {galaxy}: {len(bound)} bound, {np.sum(bound.id >> 40 != galaxy)} of them captured, "
                  f"{error:+.3f}{'' if lasts else ', OTHER ID'}")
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
