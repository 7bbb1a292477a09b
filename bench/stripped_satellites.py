#!/usr/bin/python3
"""Compares `bound` and `centres` with direct unbinding, on seeded satellites of varied mass, orbit and host.

Each output is asked about twice: as it is, and buried among a live galaxy and many copies of its own debris.
"""

import argparse
import dataclasses
import sys
import tempfile
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support import satellites  # noqa: E402
from support.pool import Pool  # noqa: E402
from support.queries import arrays  # noqa: E402
from support.snapshots import Snapshot, write_hdf5  # noqa: E402
from support.workloads import Workload, galaxy  # noqa: E402

OUTPUTS = 3


@dataclasses.dataclass
class Trial:
    """One query's answer about one remnant."""

    query: str
    seed: int
    output: int
    count: int  # Of the particles that direct summation binds.
    is_promised: bool  # It is above the resolution that the answer states.
    is_found: bool
    error: float  # Relative for a mass, and in half-mass radii for a centre.


def try_output(options: argparse.Namespace, seed: int, output: int, start: Snapshot, world: Snapshot,
               softening: float) -> list[Trial]:
    """`start` has only the satellite, and `world` has its host too, if that is live."""
    rng, crowd = np.random.default_rng([seed, output]), options.crowd
    satellite = world[-len(start):]
    kept = options.folder / f"remnant_{seed}_{options.n}_{output}.npz"
    if not kept.exists():
        bound, centre = satellites.remnant(start, satellite, softening)
        np.savez(kept, ids=bound.id, centre=centre)
    bound, centre = satellite[np.isin(satellite.id, np.load(kept)["ids"])], np.load(kept)["centre"]
    if len(bound) == 0:
        return []
    half_mass_radius = satellites.half_mass_radius(bound, centre)
    debris = satellites.turned_copies(rng, satellite[~np.isin(satellite.id, bound.id)], crowd)
    debris.velocity += 3000 * debris.velocity / np.linalg.norm(debris.velocity, axis=1)[:, None]  # So none is bound.
    debris.mass *= 0.1
    everything = galaxy(rng, crowd, 1, 0) + world + debris
    first, last = crowd + len(world) - len(start) + 1, crowd + len(world)

    trials = []

    def note(query: str, answer: Mapping[str, Any], miss: float, error: float) -> None:
        is_promised = (len(bound) >= answer.get("resolution_count", 0)
                       and bound.mass.sum() >= answer.get("resolution_mass", 0))
        trials.append(Trial(query, seed, output, len(bound), bool(is_promised), bool(miss < half_mass_radius), error))

    with tempfile.TemporaryDirectory() as folder:
        ic, flags = write_hdf5(Path(folder, "ic.hdf5"), everything), Workload(everything, softening).flags()
        with Pool(Path(folder, "pool"), "--ic", ic, *flags, "--steps", 0, "--servers", 2, "--stay") as pool:
            pool.wait_for_step(0)
            for name, ids in ("bound", [first, last]), ("bound, buried", [first, len(everything)]):
                answer = arrays(pool, "bound", id_range=ids)
                miss = float(np.linalg.norm(answer["centre"] - centre))
                note(name, answer, miss, answer["mass"] / bound.mass.sum() - 1)
            for name, ids in ("centres", [crowd + 1, last]), ("centres, buried", [1, last]):
                answer = arrays(pool, "centres", count=4, id_range=ids)
                miss = np.linalg.norm(answer["centres"] - centre, axis=1).min()
                note(name, answer, miss, miss / half_mass_radius)
    return trials


def try_seed(options: argparse.Namespace, seed: int) -> list[Trial]:
    (start, *later), softening = satellites.strip(seed, options.folder, options.n, OUTPUTS)
    return [trial for output, world in enumerate(later, 1)
            for trial in try_output(options, seed, output, start[-options.n:], world, softening)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps the satellites and their remnants for the next time")
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 30], metavar=("FIRST", "END"))
    parser.add_argument("-n", type=int, default=12_000, help="the particles of a satellite")
    parser.add_argument("--crowd", type=int, default=500_000, help="the particles that bury it")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    options.folder.mkdir(exist_ok=True)

    trials = []
    with ProcessPoolExecutor(options.jobs) as workers:
        for some in workers.map(partial(try_seed, options), range(*options.seeds)):
            trials += some
            for trial in some:
                if not trial.is_found or abs(trial.error) > (0.05 if "bound" in trial.query else 0.5):
                    print(trial, flush=True)
    print("\n| Query | Remnants of 100 or more | Missed | Above the resolution | Missed | Median error | Worst |")
    print("|---" * 7 + "|")
    for query in sorted({trial.query for trial in trials}):
        living = [trial for trial in trials if trial.query == query and trial.count >= 100]
        promised = [trial for trial in living if trial.is_promised]
        errors = [abs(trial.error) for trial in promised if trial.is_found]
        print(f"| {query} | {len(living)} | {sum(not trial.is_found for trial in living)} | {len(promised)} | "
              f"{len(promised) - len(errors)} | {np.median(errors):.3f} | {max(errors):.3f} |")


if __name__ == "__main__":
    main()
