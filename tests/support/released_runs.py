"""Large and varied runs of each physics version, and the digests that released programs gave them.

A release adds its new version to released_digests.json, and checks all the older ones on the way:

    cd tests && DRIFTWELL=path/to/the/released/program python3 -m support.released_runs VERSION...

A digest in that file never changes. If a test disagrees with it, the program is wrong.
"""

import json
import sys
import tempfile
from pathlib import Path

import numpy as np

from support.program import evolve_digests
from support.snapshots import Snapshot, write_hdf5

RECORD = Path(__file__).with_name("released_digests.json")
STEPS = 2


def shares(seed, *shape):
    """Even in [0, 1). The files below need the same bits everywhere, so they use only exactly rounded operations."""
    return (np.random.PCG64(seed).random_raw(shape) >> np.uint64(11)) * 2.0**-53


def directions(seed, count):
    x, y, z = 2 * shares(seed, 3, count) - 1
    return np.column_stack([x, y, z]) / np.sqrt(x * x + y * y + z * z)[:, None]


def cusp(seed, count, scale):
    root = np.sqrt(0.9 * shares(seed + 1, count, 1))
    return directions(seed, count) * (scale * root / (1 - root))


def satellites():
    """Light ones and compact clumps in a host of unequal masses, with tracers and two black holes."""
    host = Snapshot.of(cusp(1, 80_000, 30), 0, shares(3, 80_000) / 400)
    light = Snapshot.of(cusp(4, 80_000, 0.5) + np.repeat(cusp(6, 40, 30), 2000, axis=0), 0, 1e-5, 4)
    clumps = Snapshot.of(cusp(8, 40_000, 1e-3) + np.repeat(cusp(10, 400, 10), 100, axis=0), 0, 1e-4, 3)
    return host + light + clumps + Snapshot.of(cusp(12, 5000, 20), 0, 0, 2) + Snapshot.of(cusp(14, 2, 3), 0, 0.5, 5)


def shell():
    """The pulls of its opposite pairs cancel inside it, so that the tracers there walk again, and sum directly."""
    half = 20 * directions(20, 135_000)
    tracers = np.concatenate([cusp(21, 600, 0.5), cusp(23, 30, 1e-7)])
    return Snapshot.of(np.concatenate([half, -half]), 0, 1 / 2700) + Snapshot.of(tracers, 0, 0, 2)


def outliers():
    """They make the tree too wide for the quickest forms of the multipoles."""
    far = directions(30, 20) * 4.0 ** np.arange(20)[:, None]
    return Snapshot.of(np.concatenate([cusp(31, 200_000, 10), far]), 0, 1 / 2000)


# A model, or a function that gives the particles of a file. Then the first version that has the case, and its flags.
CASES = {
    "merger": ("merger:n=2.1e5,seed=7", 4),
    "plummer kernel": ("plummer:n=2e5,seed=2", 4, "--kernel", "plummer", "--accuracy", 3e-3),
    "fine collapse": ("collapse:n=2e5", 4, "--accuracy", 2.5e-4),
    "soft thin disc": ("galaxy:n=2.2e5,star_fraction=0.8,disc_height=0.1,softening=0.3", 4, "--accuracy", 5e-4),
    "encounter": ("encounter:n=2.1e5,2.mass_factor=0.1,halo_softening=0.4", 4),
    "hole substeps": ("galaxy:n=2e5,black_hole_mass=0.01", 10, "--hole-substeps", 3),
    "satellites": (satellites, 4, "--softening", 0.03, "--dt", 1e-5),
    "mixed softenings": (satellites, 4, "--softening", "0,0.3,0.1,0.01,0.03,0.003", "--dt", 1e-5, "--accuracy", 1e-2),
    "mixed plummer": (satellites, 4, "--softening", "0,0.1,0.1,0.1,0.03,0.03", "--dt", 1e-5, "--kernel", "plummer"),
    "shell": (shell, 4, "--softening", 0.2, "--dt", 1e-4),
    "outliers": (outliers, 4, "--softening", 0.05, "--dt", 1e-4),
}


def recorded():
    """{version: {case: the digest of step STEPS}}."""
    return {int(version): digests for version, digests in json.loads(RECORD.read_text()).items()}


def input_of(case, version, folder):
    """The value of --ic, and the other flags."""
    source, _, *flags = CASES[case]
    if callable(source):
        source = write_hdf5(folder / f"{source.__name__}.hdf5", source())
        flags += ["--G", 43007.1, "--accept-zero-rows"]
    return source, [*flags, "--physics-version", version]


def digest_of(case, version, folder):
    ic, flags = input_of(case, version, folder)
    return evolve_digests(ic, STEPS, *flags)[-1]


def record(versions):
    digests = recorded()
    with tempfile.TemporaryDirectory() as folder:
        for version in versions:
            for case in (case for case, (_, first, *_) in CASES.items() if version >= first):
                found = digest_of(case, version, Path(folder))
                assert digests.setdefault(version, {}).setdefault(case, found) == found, (version, case)
    RECORD.write_text(json.dumps(digests, indent=1) + "\n")


if __name__ == "__main__":
    record(map(int, sys.argv[1:]))
