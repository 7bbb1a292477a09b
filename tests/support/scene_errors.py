"""The errors of `evolve --forces` in a compound scene, as shares of their limits. The reference is direct_sums.c."""

import ctypes
import platform
import subprocess
from pathlib import Path

import numpy as np

from support import direct
from support.program import driftwell
from support.snapshots import read_hdf5, write_hdf5

TARGETS, TARGETS_OF_A_PART = 4000, 300
FLAGS = "-O3 -march=native -fopenmp-simd -fno-math-errno -fno-trapping-math -shared -fPIC".split()
if platform.machine() == "x86_64":
    FLAGS.append("-mprefer-vector-width=512")


def compile_sums(folder):
    """Returns the library, which suits only this machine."""
    library = folder / "direct_sums.so"
    subprocess.run(["cc", *FLAGS, "-o", library, Path(__file__).with_name("direct_sums.c"), "-lm"], check=True)
    return library


def direct_fields(library, workload, targets):
    """The accelerations and potentials of the particles at these rows."""
    snapshot = workload.snapshot
    softening = workload.softenings()[snapshot.type]
    table = np.ascontiguousarray(np.vstack([snapshot.position.T, snapshot.mass, softening, 1 / softening]))
    rows, fields = np.ascontiguousarray(targets, np.int64), np.zeros((len(targets), 4))
    function = ctypes.CDLL(str(library)).sum_directly
    pointer, count = ctypes.c_void_p, ctypes.c_int64
    function.argtypes, function.restype = [pointer, count, ctypes.c_int, pointer, count, pointer], None
    function(table.ctypes.data, len(snapshot), workload.kernel == "plummer", rows.ctypes.data, len(rows),
             fields.ctypes.data)
    return workload.G * fields[:, :3], workload.G * fields[:, 3]


def parts_of(snapshot):
    """The rows of each type, and of the innermost and the outermost hundredth."""
    by_radius = np.argsort(np.linalg.norm(snapshot.position - np.median(snapshot.position, axis=0), axis=1))
    hundredth = len(snapshot) // 100 + 1
    types = [np.flatnonzero(snapshot.type == type) for type in np.unique(snapshot.type)]
    return [*types, by_radius[:hundredth], by_radius[-hundredth:]]


def shares_of_limits(library, workload, accuracy, folder, *flags):
    """{name: error over its limit}, for the limits of support/direct.py times accuracy / 1e-3. Of the parts, it
    gives the worst."""
    start, end = write_hdf5(folder / "scene.hdf5", workload.snapshot), folder / "forces.hdf5"
    driftwell("evolve", "--ic", start, *workload.flags(), "--accuracy", accuracy, "--steps", 0, "--forces",
              "--threads", 1, "--out", end, *flags)
    found, rng = read_hdf5(end), np.random.default_rng(0)
    assert np.array_equal(found.id, workload.snapshot.id)
    scale = accuracy / direct.REFERENCE[0]

    def measure(rows, count, limits):
        targets = rng.permutation(rows)[:count]
        acceleration, potential = direct_fields(library, workload, targets)
        errors = [np.linalg.norm(found.acceleration[targets] - acceleration, axis=1)
                  / np.linalg.norm(acceleration, axis=1), np.abs(found.potential[targets] / potential - 1)]
        return np.percentile(errors, direct.PERCENTILES, axis=1).T / limits / scale

    forces, potentials = measure(len(found), TARGETS, direct.REFERENCE)
    parts = np.max([measure(rows, TARGETS_OF_A_PART, direct.REFERENCE_FOR_A_PART)[0]
                    for rows in parts_of(workload.snapshot)], axis=0)
    names = "median", "99%", "99.9%", "part median", "part 99%", "potential"
    shares = np.array([*forces, *parts[:2], potentials.max()])
    assert np.isfinite(shares).all()
    return dict(zip(names, shares.tolist()))
