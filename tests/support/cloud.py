"""Initial conditions for tests that need a file, but no particular one."""

import numpy as np

from support.snapshots import Snapshot

PHYSICS = ("--softening", 0.05, "--dt", 0.001, "--G", 1)


def cloud(count, seed):
    rng = np.random.default_rng(seed)
    return Snapshot.of(rng.normal(size=(count, 3)), rng.normal(size=(count, 3)), 1 / count, rng.integers(1, 4, count))
