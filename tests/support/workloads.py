"""Initial conditions for tests and benchmarks, with their physics: ordinary ones, and legal but awkward ones."""

import dataclasses

import numpy as np

from support.snapshots import TYPES, Snapshot


@dataclasses.dataclass
class Workload:
    snapshot: Snapshot
    softening: object = 0.05  # One length, or six.
    dt: float = 0.0005
    G: float = 43007.1
    kernel: str = "spline"
    cancels: bool = False  # Whether symmetry makes some of the true forces nearly vanish.
    version: int = None  # Of the physics, for an input that the newest refuses.
    ends_in_zeros: bool = False  # Whether resting or massless particles come last, as in a half-written table.

    def softenings(self):
        return np.full(TYPES, self.softening, float)

    def flags(self):
        lengths = ",".join(map(repr, self.softenings().tolist()))
        version = ["--physics-version", str(self.version)] if self.version else []
        zeros = ["--accept-zero-rows"] if self.ends_in_zeros else []
        return ["--softening", lengths, "--dt", repr(self.dt), "--G", repr(self.G), "--kernel", self.kernel, *version,
                *zeros]


def on_spheres(rng, radii):
    z, azimuth = rng.uniform(-1, 1, len(radii)), rng.uniform(0, 2 * np.pi, len(radii))
    planar = np.sqrt(1 - z * z)
    return radii[:, None] * np.column_stack([planar * np.cos(azimuth), planar * np.sin(azimuth), z])


def blob(rng, n, mass=100.0, scale=10.0, centre=0.0, type=1):
    """A Plummer sphere with roughly the right speeds."""
    share = rng.uniform(0, 0.999, n) ** (2 / 3)
    radii = scale * np.sqrt(share / (1 - share))
    dispersion = np.sqrt(Workload.G * mass / (6 * np.hypot(radii, scale)))
    return Snapshot.of(on_spheres(rng, radii) + centre, rng.normal(size=(n, 3)) * dispersion[:, None], mass / n, type)


def three_holes(rng, radius, mass_of_stars):
    """Black holes with the mass 1 in all, on a circle of that radius, within 5,000 stars that have a scale of 3."""
    stars = blob(rng, 5000, 1 + mass_of_stars, 3, type=4)
    stars.mass[:] = mass_of_stars / len(stars)
    angles = 2 * np.pi * np.arange(3) / 3
    out = np.column_stack([np.cos(angles), np.sin(angles), 0 * angles])
    return stars + Snapshot.of(radius * out, np.sqrt(Workload.G / radius / 27**0.5) * np.cross([0, 0, 1], out), 1 / 3, 5)


def galaxy(rng, n, weight, centre):
    def cusp(count, mass, scale, type):
        root = np.sqrt(rng.uniform(0, 0.83, count))
        return Snapshot.of(on_spheres(rng, scale * root / (1 - root)), 0, weight * mass / count, type)

    stars = n // 3
    radius, azimuth = rng.exponential(3, (2, stars)).sum(axis=0), rng.uniform(0, 2 * np.pi, stars)
    sheet = np.column_stack([radius * np.cos(azimuth), radius * np.sin(azimuth), rng.logistic(0, 0.15, stars)])
    disc = Snapshot.of(sheet, 0, weight * 4 / stars, 2)
    whole = cusp(n - stars - n // 12, 83, 30, 1) + disc + cusp(n // 12, 1, 0.7, 3)
    turn = np.linalg.qr(rng.normal(size=(3, 3)))[0]
    whole.position = whole.position * np.cbrt(weight) @ turn + centre
    whole.velocity = rng.normal(0, 120, (n, 3))
    return whole


def merger(rng, n):
    return Workload(galaxy(rng, n - n // 3, 1, [-13, -3, 0]) + galaxy(rng, n // 3, 0.5, [26, 6, 0]))


def plummer(rng, n):
    return Workload(blob(rng, n))


def collapse(rng, n):
    return Workload(Snapshot.of(on_spheres(rng, 20 * np.cbrt(rng.random(n))), 0, 100 / n))


def thin_disc(rng, n):
    """A light disc that has nearly all the particles, in a heavy halo."""
    stars = n - n // 20
    radius, azimuth = rng.gamma(2, 3, stars), rng.uniform(0, 2 * np.pi, stars)
    sheet = np.column_stack([radius * np.cos(azimuth), radius * np.sin(azimuth), rng.logistic(0, 0.015, stars)])
    root = np.sqrt(rng.uniform(0, 0.8, n - stars))
    halo = Snapshot.of(on_spheres(rng, 20 * root / (1 - root)), 0, 80 / (n - stars))
    return Workload(halo + Snapshot.of(sheet, 0, 1 / stars, 2), softening=0.03)


def hotspot(rng, n):
    return Workload(merger(rng, n - n // 20).snapshot + blob(rng, n // 20, 0.002, 0.05, [5, 40, 8]))


def tracers_in_an_even_shell(rng, n):
    """The pulls of the shell's n particles cancel far better than those of random ones. The tracers have type 2."""
    rank = np.arange(n) + 0.5
    height, angle = 1 - 2 * rank / n, np.pi * (1 + 5**0.5) * rank
    width = np.sqrt(1 - height**2)
    shell = Snapshot.of(20 * np.column_stack([width * np.cos(angle), width * np.sin(angle), height]))
    return Workload(Snapshot.of(on_spheres(rng, 10 * np.cbrt(rng.random(2000))), 0, 0, 2) + shell, 0.1, 1e-5)


ORDINARY = {make.__name__: make for make in (merger, plummer, collapse, hotspot, thin_disc)}
AWKWARD = {}


def awkward(make):
    AWKWARD[make.__name__] = make
    return make


@awkward
def all_coincident(rng, n):
    return Workload(Snapshot.of(np.full((n, 3), 1.5), 0, 1 / n))


@awkward
def half_coincident(rng, n):
    return Workload(blob(rng, n // 2) + Snapshot.of(np.full((n // 2, 3), 3.0), 0, 20 / n), ends_in_zeros=True)


@awkward
def cold_fall_onto_a_speck(rng, n):
    speck = Snapshot.of(rng.normal(0, 1e-15, (2 * n // 3, 3)), 0, 1e-4 / n)
    return Workload(speck + Snapshot.of(blob(rng, n // 3).position, 0, 100 / n, 2), cancels=True)


@awkward
def many_coincident_heaps(rng, n):
    return Workload(Snapshot.of(rng.normal(0, 1, (40, 3))[rng.integers(40, size=n)], 0, 1 / n))


@awkward
def flat(rng, n):
    return Workload(Snapshot.of(rng.normal(0, 10, (n, 3)) * [1, 1, 0], 0, 100 / n))


@awkward
def line(rng, n):
    return Workload(Snapshot.of(rng.exponential(10, (n, 1)) * [1, 0, 0], 0, 1 / n), cancels=True)


@awkward
def lattice(rng, n):
    side = round(np.cbrt(n))
    return Workload(Snapshot.of(np.indices((side,) * 3).reshape(3, -1).T, 0, 100 / n), cancels=True)


@awkward
def flat_lattice(rng, n):
    side = round(np.sqrt(n))
    return Workload(Snapshot.of(np.indices((side, side, 1)).reshape(3, -1).T / 4, 0, 100 / n), cancels=True)


@awkward
def thin_shell(rng, n):
    return Workload(Snapshot.of(on_spheres(rng, np.full(n, 20.0)), 0, 100 / n))


@awkward
def outliers(rng, n):
    """A fiftieth of the particles, at every distance out to 1e14 softening lengths. No grid holds their kicks."""
    far = n // 50
    return Workload(blob(rng, n - far) + Snapshot.of(on_spheres(rng, np.geomspace(1e3, 5e12, far)), 0, 100 / n, 2),
                    version=5)


@awkward
def escapers(rng, n):
    rest, starts = blob(rng, n - 20), rng.normal(size=(20, 3))
    return Workload(rest + Snapshot.of(starts, on_spheres(rng, np.geomspace(1e4, 1e14, 20)), 100 / n, 2))


@awkward
def three_far_apart(rng, n):
    third = n // 3
    return Workload(blob(rng, third) + blob(rng, third, centre=[4e12, -1e12, 0], type=2)
                    + blob(rng, third, centre=[-1e12, 2e12, 1e9], type=3))


@awkward
def far_from_the_origin(rng, n):
    return Workload(blob(rng, n, centre=[1e13, -3e12, 1e9]))


@awkward
def fast_bulk_motion(rng, n):
    snapshot = blob(rng, n)
    snapshot.velocity += [1e10, -3e9, 0]
    return Workload(snapshot)


@awkward
def massless_tracers(rng, n):
    return Workload(blob(rng, n // 10) + blob(rng, n // 2, 0, 30, type=2) + blob(rng, 2 * n // 5, 0, 1, [300, 0, 0], 3))


@awkward
def tracers_round_one_mass(rng, n):
    return Workload(blob(rng, n - 1, 0, type=2) + Snapshot.of([[1, 2, 3]], 0, 100, 5))


@awkward
def all_massless(rng, n):
    return Workload(blob(rng, n, 0))


@awkward
def masses_over_decades(rng, n):
    snapshot = blob(rng, n)
    snapshot.mass = 10 ** rng.uniform(-20, -1, n)
    return Workload(snapshot)


@awkward
def black_hole_among_dust(rng, n):
    return Workload(blob(rng, n - 1, 1e-9) + Snapshot.of([[15, 0, 0]], 0, 100, 5))


@awkward
def softenings_over_decades(rng, n):
    snapshot = merger(rng, n).snapshot
    snapshot.type = rng.integers(1, TYPES, n)
    return Workload(snapshot, softening=[0, 1e-6, 1e-3, 0.05, 2, 100])


@awkward
def soft_halo_hard_stars(rng, n):
    return Workload(merger(rng, n).snapshot, softening=[0, 3, 0.1, 0.001, 0, 0], kernel="plummer")


@awkward
def point_masses(rng, n):
    return Workload(blob(rng, n), softening=1e-20)


@awkward
def far_smaller_than_its_softening(rng, n):
    return Workload(Snapshot.of(blob(rng, n, scale=1e-9).position, 0, 1e-4 / n))


@awkward
def a_speck_that_the_step_blows_apart(rng, n):
    return Workload(Snapshot.of(blob(rng, n, scale=1e-7).position, 0, 100 / n))


@awkward
def about_as_wide_as_its_softening(rng, n):
    return Workload(blob(rng, n), softening=10)


@awkward
def nested_clumps(rng, n):
    """Each a hundredth as wide as the one around it."""
    clumps = [blob(rng, n // 4, 100 * 0.01**k, 10 * 0.01**k, 3 * (k > 0) + 0.03 * (k > 1), 1 + k) for k in range(4)]
    return Workload(sum(clumps[1:], clumps[0]), softening=1e-7, dt=1e-8)


def in_units(workload, length, mass, speed):
    snapshot = workload.snapshot
    scaled = Snapshot.of(snapshot.position * length, snapshot.velocity * speed, snapshot.mass * mass, snapshot.type)
    G = workload.G * length * speed**2 / mass
    return Workload(scaled, workload.softening * length, workload.dt * length / speed, G)


@awkward
def cgs_units(rng, n):
    return in_units(merger(rng, n), 3.085678e21, 1.989e43, 1e5)


@awkward
def tiny_units(rng, n):
    return in_units(merger(rng, n), 1e-40, 1e-60, 1e-25)


# A model and its flags. A light sphere flies through a dense host, where its default time step is too coarse, and out
# again, where that step is sound.
PLUNGE = ("galaxy:n=200,disc_mass=0,bulge_mass=0,halo_mass=0.01,halo_scale=0.2,softening=0.1,x=-150,vx=5000",
          "--external", "plummer:mass=100,scale=1")
PLUNGE_STEPS = 150
