"""Seeded satellites that a host has stripped, and what direct summation says is left of them."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from support import direct
from support.program import driftwell
from support.snapshots import Snapshot, read_hdf5
from support.workloads import Workload

Floats = NDArray[np.float64]
FEWEST_BOUND = 20
FAMILY_SOFTENING = 0.2


def strip(seed: int, folder: Path, n: int, outputs: int) -> tuple[list[Snapshot], float]:
    """Evolves a satellite of n particles for a few orbits. Gives the start and each output, and the softening.

    The satellite has the last n IDs. Its host is isothermal, a halo with a disc, or live, by turns."""
    rng = np.random.default_rng(seed)
    is_live = seed % 3 == 2
    mass = 10 ** rng.uniform(-1 if is_live else -3, 0.3 if is_live else 0.7)
    scale = 4.7 * np.cbrt(mass) * rng.uniform(0.5, 1.2)
    apocentre, speed, tilt = rng.uniform(35, 80), rng.uniform(25, 130), rng.uniform(0, np.pi / 2)
    softening = 0.015 * scale
    keys = dict(n=n, halo_mass=mass, halo_scale=scale, halo_cutoff=3 * scale, disc_mass=0,
                bulge_mass=rng.choice([0, 0.006, 0.02]) * mass, bulge_scale=0.09 * scale, bulge_cutoff=0.4 * scale,
                x=apocentre, vy=speed * np.cos(tilt), vz=speed * np.sin(tilt))
    if is_live:
        host = f"encounter:n={n + n // 2},1.n={n // 2},1.disc_mass=0,1.bulge_mass=0"
        model, external = ",".join([host, *(f"2.{key}={value}" for key, value in keys.items())]), []
    else:
        model = "galaxy:" + ",".join(f"{key}={value}" for key, value in keys.items())
        external = [["--external", f"logarithmic:speed={rng.uniform(160, 260)},core=1"],
                    ["--external", "nfw:mass=80,scale=16",
                     "--external", "miyamoto-nagai:mass=6.8,a=3,b=0.28"]][seed % 3]
    stem = f"satellite_{seed}_{n}"
    if not (folder / f"{stem}.hdf5").exists():
        substeps = round(apocentre * rng.uniform(25, 45) / outputs)
        driftwell("evolve", "--ic", f"{model},seed={seed},softening={softening}", *external, "--dt", 0.001,
                  "--substeps", substeps, "--steps", outputs, "--snapshot-every", 1, "--accuracy", 0.01,
                  "--threads", 1, "--out", folder / f"{stem}.hdf5", timeout_s=None)
    return [read_hdf5(path) for path in sorted(folder.glob(f"{stem}_*.hdf5"))], softening


def depths(targets: Snapshot, sources: Snapshot, softening: float) -> Floats:
    """Minus the potential of the sources at each target. A target that is a source feels itself too."""
    found = []
    squares = (sources.position**2).sum(axis=1)
    for some in np.array_split(targets.position, len(targets) // 16 + 1):
        distances = np.sqrt(np.maximum((some**2).sum(axis=1)[:, None] + squares - 2 * some @ sources.position.T, 1e-30))
        near, inverse = distances < direct.SPLINE_WIDTH * softening, 1 / distances
        inverse[near] = direct.spline(distances[near], np.full(near.sum(), softening))[1]
        found.append(inverse @ sources.mass)
    return np.array(Workload.G * np.concatenate(found))


def unbind(particles: Snapshot, deepest: float, frame: Floats, softening: float) -> Snapshot:
    """What stays bound in this frame, deepest first. No particle may lie deeper than `deepest`."""
    kinetic = ((particles.velocity - frame)**2).sum(axis=1) / 2
    particles, kinetic = particles[kinetic < deepest], kinetic[kinetic < deepest]
    depth = depths(particles, particles, softening) - Workload.G * particles.mass / softening
    while not (stays := kinetic < depth).all():
        depth = depth[stays] - depths(particles[stays], particles[~stays], softening)
        particles, kinetic = particles[stays], kinetic[stays]
    return particles[np.argsort(-depth)]


def remnant(start: Snapshot, now: Snapshot, softening: float, passes: int = 2) -> tuple[Snapshot, Floats]:
    """What is bound now, and its centre. Unlike the queries, this knows which particles began in the nucleus.

    Each pass gives the next a better frame. A remnant that is barely bound needs more than two to settle."""
    kinetic = ((start.velocity - start.velocity.mean(axis=0))**2).sum(axis=1) / 2
    nucleus = now[np.argsort(kinetic - 8 * depths(start, start[::8], 3 * softening))[:200]]
    while len(nucleus) > 60:
        nucleus = nucleus[np.argsort(np.linalg.norm(nucleus.position - nucleus.position.mean(axis=0), axis=1))[:-5]]
    deepest = 1.5 * depths(now[::50] + nucleus, now, softening).max()
    for _ in range(passes):
        frame = nucleus.velocity.mean(axis=0)
        bound = unbind(now, deepest, frame, softening)
        if len(bound) < FEWEST_BOUND:
            return now[:0], np.full(3, np.nan)
        nucleus = bound[:max(100, len(bound) // 20)]
        if np.array_equal(nucleus.velocity.mean(axis=0), frame):
            break
    return bound, bound.position[:max(FEWEST_BOUND, len(bound) // 20)].mean(axis=0)


def half_mass_radius(particles: Snapshot, centre: Floats) -> float:
    radii = np.linalg.norm(particles.position - centre, axis=1)
    return float(np.interp(0.5, np.cumsum(particles.mass[np.argsort(radii)]) / particles.mass.sum(), np.sort(radii)))


def turned_copies(rng: np.random.Generator, debris: Snapshot, count: int) -> Snapshot:
    """About `count` particles: the debris, turned about the origin in many ways, as if from dead satellites."""
    turns = [np.linalg.qr(rng.normal(size=(3, 3)))[0] for _ in range(count // len(debris))]
    return Snapshot.of(np.concatenate([debris.position @ turn for turn in turns]),
                       np.concatenate([debris.velocity @ turn for turn in turns]),
                       np.tile(debris.mass, len(turns)), np.tile(debris.type, len(turns)))


def family(seed: int, count: int, n: int) -> str:
    """The model of a host with a disc and that many satellites, of 150 particles up to an eighth of its mass."""
    rng = np.random.default_rng(seed)
    keys = [f"galaxies={count + 1}", f"n={n}", f"seed={seed}", f"softening={FAMILY_SOFTENING}"]
    for number, mass in enumerate(np.geomspace(10, 150 * 140 / n, count), 2):
        scale = 4.7 * np.cbrt(mass) * rng.uniform(0.25, 0.9)
        place, motion = (size * way / np.linalg.norm(way) for size, way
                         in zip((rng.uniform(30, 150), rng.uniform(80, 220)), rng.normal(size=(2, 3))))
        own = dict(halo_mass=mass, halo_scale=scale, halo_cutoff=3 * scale, disc_mass=0, bulge_mass=0,
                   **dict(zip(("x", "y", "z", "vx", "vy", "vz"), (*place, *motion))))
        keys += [f"{number}.{key}={value:.5g}" for key, value in own.items()]
    return "encounter:" + ",".join(keys)
