#!/usr/bin/python3
"""Counts how often the working day's queries miss the sorted slices in their owners' memory.

    driftwell evolve --ic merger:n=4e5 --steps 0 --out merger.hdf5
    cache_misses.py merger.hdf5 --servers 80

This is a model. The slices are those of the merger along a Hilbert curve, and the visits and regions are drawn as in
researchers.py and query_mix.py. Answers take no time, nothing fails, and lists of IDs are left out.
"""

import argparse
import collections
import heapq
import math
import random

import h5py
import numpy as np
from numpy.typing import NDArray

SLICES_OF_A_SERVER = 8
SLICE_PARTICLES = 250_000
SORTED_SLICE_BYTES = SLICE_PARTICLES * 38  # With its table of IDs and its sample.
SPEEDS = [1.0] * 10 + [0.5] * 6 + [0.4] * 3 + [0.1]
DAY_S = 600
COUNTED_FROM_S = 300
BITS = 20

Floats = NDArray[np.float64]


def hilbert_keys(positions: Floats) -> NDArray[np.int64]:
    """Skilling's transform (2004)."""
    x = list(((positions - positions.min()) / np.ptp(positions) * (2**BITS - 1)).astype(np.int64).T)
    for bit in range(BITS - 1, 0, -1):
        for axis in range(3):
            is_set = (x[axis] >> bit & 1) == 1
            swapped = np.where(is_set, 0, (x[0] ^ x[axis]) & (2**bit - 1))
            x[axis] = x[axis] ^ swapped
            x[0] = x[0] ^ np.where(is_set, 2**bit - 1, swapped)
    x[1] ^= x[0]
    x[2] ^= x[1]
    flips = np.zeros_like(x[0])
    for bit in range(BITS - 1, 0, -1):
        flips ^= (x[2] >> bit & 1) * (2**bit - 1)
    keys: NDArray[np.int64] = np.zeros_like(x[0])
    for bit in range(BITS - 1, -1, -1):
        for axis in range(3):
            keys = keys << 1 | (x[axis] ^ flips) >> bit & 1
    return keys


def draw_scans(positions: Floats, slices: int, period_s: float, chance: random.Random) -> list[tuple[float, int, int]]:
    """Each is a time, a step that was the latest, and a slice."""
    parts = np.array_split(positions[np.argsort(hilbert_keys(positions))], slices)
    lows, highs = np.array([part.min(0) for part in parts]), np.array([part.max(0) for part in parts])
    places = [positions[chance.randrange(len(positions))] for _ in range(60)]
    dense = [parts[index][0] for index in np.argsort((highs - lows).max(1))[:3]]
    distances = {tuple(place): np.sort(np.linalg.norm(positions - place, axis=1)) for place in places + dense}

    def between(low: float, high: float) -> float:
        return math.exp(chance.uniform(math.log(low), math.log(high)))

    scans = []
    waiting = [(chance.expovariate(0.1), 0, -1) for _ in range(200)]
    while waiting[0][0] < DAY_S:
        now, queries_left, step = heapq.heappop(waiting)
        if queries_left == 0:
            queries_left, step = chance.randint(1, 40), -1 if chance.random() < 0.2 else int(now / period_s)
        heapq.heappush(waiting, (now + chance.expovariate(0.1), queries_left - 1, step))
        n = slices * SLICE_PARTICLES
        shares = [between(1e3, 1e5) / n, between(1e6, 3e6) / n, between(0.001, 0.5), 0]
        share = chance.choices(shares, [25.2, 2.8, 30, 42])[0]
        if step < 0 or share == 0:
            continue
        place = chance.choice(dense if chance.random() < 0.5 else places)
        radius = distances[tuple(place)][int(min(share, 0.5) * len(positions))]
        gaps = np.linalg.norm(np.maximum(np.maximum(lows - place, place - highs), 0), axis=1)
        scans += [(now, step, int(index)) for index in np.flatnonzero(gaps <= radius)]
    return scans


def play(scans: list[tuple[float, int, int]], owners: list[int], room: int, period_s: float, limit: float) -> str:
    """A slice is written once it has been rebuilt `limit` times, and is never rebuilt again."""
    caches: dict[int, collections.OrderedDict[tuple[int, int], None]] = collections.defaultdict(collections.OrderedDict)
    rebuilds: collections.Counter[tuple[int, int]] = collections.Counter()
    by_server = np.zeros(max(owners) + 1)
    counted = written = published = 0

    def use(step: int, index: int) -> bool:
        cache = caches[owners[index]]
        was_there = (step, index) in cache
        cache[step, index] = None
        cache.move_to_end((step, index))
        if len(cache) > room:
            cache.popitem(last=False)
        return was_there

    for now, step, index in scans:
        while published <= now / period_s:
            for each in range(len(owners)):
                use(published, each)
            published += 1
        counts = now >= COUNTED_FROM_S
        counted += counts
        if rebuilds[step, index] < limit and not use(step, index):
            rebuilds[step, index] += 1
            by_server[owners[index]] += counts
            written += counts and rebuilds[step, index] == limit
    seconds = DAY_S - COUNTED_FROM_S
    return (f"{by_server.sum() / counted:4.0%} of scans miss; rebuilds a second: {by_server.mean() / seconds:.1f} on "
            f"the mean server, {by_server.max() / seconds:.1f} on the busiest; "
            f"{written / len(owners) / (seconds / period_s):.0%} of the slices are written")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("snapshot")
    parser.add_argument("--servers", type=int, default=80)
    parser.add_argument("--memory-mib", type=int, default=768, help="for a server's sorted slices")
    parser.add_argument("--period", type=float, default=12, help="seconds between two latest steps")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    chance = random.Random(options.seed)
    with h5py.File(options.snapshot) as file:
        positions = np.concatenate([file[name]["Coordinates"][:] for name in file if name.startswith("PartType")])
    slices = options.servers * SLICES_OF_A_SERVER
    ends = np.cumsum([chance.choice(SPEEDS) for _ in range(options.servers)])
    owners = np.searchsorted(ends, (np.arange(slices) + 0.5) / slices * ends[-1]).tolist()
    scans = draw_scans(positions, slices, options.period, chance)
    for limit in (math.inf, 4, 2, 1):
        outcome = play(scans, owners, (options.memory_mib << 20) // SORTED_SLICE_BYTES, options.period, limit)
        print(f"Written after {limit:3} rebuilds: {outcome}")


if __name__ == "__main__":
    main()
