#!/usr/bin/python3
"""Compares `groups` with direct unbinding, for satellites that orbit in a live host.

The reference takes nothing from the catalogue. It goes by the particles alone: by their galaxies, and by which of them
began in each nucleus. A satellite holds what it binds of its own particles, and of those that a lighter one has lost
while that orbits it. A group counts as that satellite if its centre lies within the half-mass radius.
"""

import argparse
import dataclasses
import sys
import tempfile
from pathlib import Path
from typing import Any, Callable

import numpy as np

ROOT = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(ROOT / "tests"), str(ROOT / "python")]

import driftwell as client  # noqa: E402
from support import program, satellites  # noqa: E402
from support.pool import Pool  # noqa: E402
from support.queries import as_snapshot  # noqa: E402
from support.snapshots import Snapshot, read_hdf5, write_hdf5  # noqa: E402
from support.workloads import Workload  # noqa: E402

SOFTENING = satellites.FAMILY_SOFTENING
GALAXY_SHIFT = 40
CORE = 100  # So many of the particles that were deepest at the start show where a satellite is, even a dead one.


@dataclasses.dataclass
class Remnant:
    bound: Snapshot
    centre: satellites.Floats


@dataclasses.dataclass
class Score:
    errors: list[float] = dataclasses.field(default_factory=list)  # Of the masses. It is -1 for a missed satellite.
    foreign: list[float] = dataclasses.field(default_factory=list)  # The share of members that the reference lacks.
    changed_ids: int = 0
    false_groups: int = 0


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


def orbits(core: Snapshot, host: Remnant) -> bool:
    """Whether the host binds most of these particles."""
    frame = host.bound[:CORE].velocity.mean(axis=0)
    kinetic = ((core.velocity - frame)**2).sum(axis=1) / 2
    return bool(np.mean(kinetic < satellites.depths(core, host.bound, SOFTENING)) > 0.5)


def reference(start: Snapshot, now: Snapshot, galaxies: satellites.Floats) -> dict[int, Remnant]:
    """The satellites that survive. Both steps are sorted alike, and later galaxies are lighter."""
    found: dict[int, Remnant] = {}
    cores: dict[int, Snapshot] = {}
    for galaxy in range(2, int(galaxies.max()) + 1):
        own = galaxies == galaxy
        cores[galaxy] = now[own][np.argsort(-satellites.depths(start[own], start[own], SOFTENING))[:CORE]]
        guess, centre = satellites.remnant(start[own], now[own], SOFTENING)
        if len(guess) > 0 and len(bound := held_of(now[own], guess)) >= satellites.FEWEST_BOUND:
            found[galaxy] = Remnant(bound, centre)

    offered = {galaxy: galaxies == galaxy for galaxy in cores}
    for galaxy in sorted(cores, reverse=True):
        if galaxy in found and offered[galaxy].sum() > np.sum(galaxies == galaxy):
            found[galaxy].bound = held_of(now[offered[galaxy]], found[galaxy].bound)
        hosts = [host for host in found if host < galaxy and orbits(cores[galaxy], found[host])]
        if not hosts:
            continue
        host = found[max(hosts)]
        if galaxy in found and has_merged(found[galaxy], host):
            del found[galaxy]
        kept = np.isin(now.id, found[galaxy].bound.id) if galaxy in found else False
        offered[max(hosts)] |= offered[galaxy] & ~np.asarray(kept)
    return found


def has_merged(satellite: Remnant, host: Remnant) -> bool:
    """Whether the middle of its core lies within the host's core, in place and in velocity."""
    own, other = satellite.bound[:CORE], host.bound[:CORE]
    return all(np.linalg.norm(a.mean(axis=0) - b.mean(axis=0)) < np.linalg.norm(b.std(axis=0))
               for a, b in ((own.position, other.position), (own.velocity, other.velocity)))


def compare(run: Any, labelled: Snapshot, score: Score) -> None:
    """Prints a line for each satellite and step. Only those that keep 100 particles count."""
    start, galaxies = as_snapshot(run.at(0).particles()), labelled.id >> GALAXY_SHIFT
    first_ids: dict[int, int] = {}
    for step in run.kept_steps():
        groups = run.at(step).groups()
        unmatched = set(range(1, len(groups.ids)))
        for galaxy, remnant in reference(start, as_snapshot(run.at(step).particles()), galaxies).items():
            distances = np.linalg.norm(groups.centres - remnant.centre, axis=1)
            nearest, error, foreign, lasts = int(distances.argmin()), -1.0, 0.0, True
            if nearest > 0 and distances[nearest] < satellites.half_mass_radius(remnant.bound, remnant.centre):
                members = run.at(step).particles(group=groups.ids[nearest], fields="ids").ids
                error = groups.masses[nearest] / remnant.bound.mass.sum() - 1
                foreign = float(np.mean(~np.isin(members, remnant.bound.id)))
                lasts = first_ids.setdefault(galaxy, groups.ids[nearest]) == groups.ids[nearest]
                unmatched.discard(nearest)
            print(f"step {step}, galaxy {galaxy}: {len(remnant.bound)} bound, {error:+.3f}, {foreign:.1%} foreign"
                  f"{'' if lasts else ', OTHER ID'}", flush=True)
            if len(remnant.bound) >= 100:
                score.errors.append(error)
                score.foreign.append(foreign)
                score.changed_ids += not lasts
        score.false_groups += int(np.sum(groups.counts[sorted(unmatched)] >= 100))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--n", type=int, default=60_000)
    parser.add_argument("--satellites", type=int, default=10)
    parser.add_argument("--unlabelled", action="store_true", help="take the galaxies' numbers out of the run's IDs")
    options = parser.parse_args()
    score = Score()
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as folder:
            ic = Path(folder, "ic.hdf5")
            program.driftwell("evolve", "--ic", satellites.family(seed, options.satellites, options.n), "--steps", 0,
                              "--out", ic)
            labelled, given = read_hdf5(ic), read_hdf5(ic)
            if options.unlabelled:
                given.id %= np.uint64(1 << GALAXY_SHIFT)
            with Pool(Path(folder, "run"), "--ic", write_hdf5(Path(folder, "given.hdf5"), given), "--G", Workload.G,
                      "--softening", SOFTENING, "--dt", 0.002, "--substeps", 150, "--steps", 3, "--keep-every", 1,
                      "--accuracy", 0.01, "--stay") as pool:
                pool.wait_for_step(3, timeout_s=3600)
                compare(client.connect(pool.servers[0].url, pool.token, progress=False), labelled, score)
    sizes = np.abs(score.errors)
    print(f"Of {len(sizes)} satellites, {np.sum(sizes != 1)} were found, and {np.sum(sizes <= 0.05)} within 5%. "
          f"The median error is {np.median(sizes):.3f}, and the largest {sizes[sizes != 1].max():.3f}. "
          f"At most {max(score.foreign):.1%} of a group's members were foreign. {score.changed_ids} changed their ID, "
          f"and {score.false_groups} groups of 100 particles or more had no satellite.")


if __name__ == "__main__":
    main()
