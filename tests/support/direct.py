"""Gravity by direct summation in NumPy, and the reference accuracy that Driftwell must meet against it."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

PERCENTILES = 50, 99, 99.9
REFERENCE = 1e-3, 5e-3, 2e-2  # Relative force error at those percentiles.
REFERENCE_FOR_A_PART = 2e-3, 1e-2, np.inf
THREADS = 8
PARTICLES_A_THREAD = 100_000  # With fewer, NumPy's calls are too short to overlap.
SPLINE_WIDTH = 2.8  # In Plummer-equivalent lengths.


def spline(r, softening):
    """Force over distance, and minus the potential, of a unit mass (Monaghan and Lattanzio 1985)."""
    h = SPLINE_WIDTH * softening
    outside = 1 / np.maximum(r, h)
    force, depth = outside**3, outside
    near = r < h
    u, h = r[near] / h[near], h[near]
    w = np.maximum(u, 0.5)
    force[near] = np.where(u < 0.5, np.polyval([32, -38.4, 0, 32 / 3], u),
                           np.polyval([-32 / 3, 38.4, -48, 64 / 3], w) - 1 / (15 * w**3)) / h**3
    depth[near] = np.where(u < 0.5, np.polyval([-6.4, 9.6, 0, -16 / 3, 0, 2.8], u),
                           np.polyval([32 / 15, -9.6, 16, -32 / 3, 0, 3.2], w) - 1 / (15 * w)) / h
    return force, depth


def _plummer(r, softening):
    depth = 1 / np.hypot(r, softening)
    return depth**3, depth


def field(snapshot, workload, targets):
    """For the particles at these rows: acceleration, potential, and the sum of the sizes of all the pulls."""
    kernel = {"spline": spline, "plummer": _plummer}[workload.kernel]
    softening = workload.softenings()[snapshot.type]
    axes = np.ascontiguousarray(snapshot.position.T)

    def on(i):
        offset = axes - axes[:, i, None]
        r = np.sqrt(np.einsum("ij,ij->j", offset, offset))
        force, depth = kernel(r, np.maximum(softening, softening[i]))
        force *= snapshot.mass
        depth[i] = 0
        return *np.einsum("ij,j", offset, force), -np.einsum("j,j", depth, snapshot.mass), np.einsum("j,j", force, r)

    with ThreadPoolExecutor(min(THREADS, 1 + len(snapshot) // PARTICLES_A_THREAD)) as pool:
        results = workload.G * np.array(list(pool.map(on, targets)))
    return results[:, :3], results[:, 3], results[:, 4]


def errors(snapshot, workload, targets):
    """Relative errors of the snapshot's accelerations and of its potentials. Zero must be met exactly."""
    acceleration, potential, pulls = field(snapshot, workload, targets)
    size = np.maximum(np.linalg.norm(acceleration, axis=1), 0.1 * pulls * workload.cancels)
    pairs = ((np.linalg.norm(snapshot.acceleration[targets] - acceleration, axis=1), size),
             (np.abs(snapshot.potential[targets] - potential), -potential))
    with np.errstate(over="ignore"):
        return [error / np.maximum(scale, np.finfo(float).tiny) for error, scale in pairs]


def report(snapshot, workload, samples):
    """Force errors at PERCENTILES, for all particles and for each part that must not hide behind the whole, and those
    of the potential. Gives {name: (errors, limits)}."""
    radius = np.linalg.norm(snapshot.position - np.median(snapshot.position, axis=0), axis=1)
    by_radius, hundredth = np.argsort(radius), len(snapshot) // 100 + 1
    parts = {f"type {type}": np.flatnonzero(snapshot.type == type) for type in np.unique(snapshot.type)}
    parts |= {"inner 1%": by_radius[:hundredth], "outer 1%": by_radius[-hundredth:]}
    rng = np.random.default_rng(0)

    def measure(rows, count):
        return np.percentile(errors(snapshot, workload, rng.permutation(rows)[:count]), PERCENTILES, axis=1).T

    forces, potentials = measure(by_radius, samples)
    whole = {"all": (forces, REFERENCE), "potential": (potentials, REFERENCE)}
    return whole | {name: (measure(rows, samples // 4)[0], REFERENCE_FOR_A_PART) for name, rows in parts.items()}


def misses(measured):
    """The lines of a report that are over their limits."""
    return {name: " ".join(map("{:.1e}".format, found)) for name, (found, limits) in measured.items()
            if not np.all(found <= limits)}
