"""`bound` finds a small remnant and keeps black holes, and `centres` and `frame` find a nucleus within its softening."""

import numpy as np
import pytest

import driftwell as client
from support import direct
from support.queries import arrays
from support.snapshots import Snapshot, write_hdf5
from support.workloads import Workload, blob


@pytest.fixture
def step_zero(start_pool, tmp_path):
    def start(ic):
        flags = []
        if isinstance(ic, Workload):
            ic, flags = write_hdf5(tmp_path / "ic.hdf5", ic.snapshot), ic.flags()
        pool = start_pool("--ic", ic, *flags, "--steps", 0, "--servers", 2, "--stay")
        pool.wait_for_step(0)
        return pool

    return start


def stream(rng, n, particle_mass):
    """Debris along a circular orbit of 40 kpc, densest just ahead of the point (40, 0, 0)."""
    angles = rng.exponential(1, n) + 0.02
    outward = np.column_stack([np.cos(angles), np.sin(angles), 0 * angles])
    velocities = 220 * np.cross([0, 0, 1], outward) + rng.normal(0, 2, (n, 3))
    return Snapshot.of(40 * outward + rng.normal(0, 0.3, (n, 3)), velocities, particle_mass)


def unbind_at_rest(particles, softening):
    while True:
        potential = direct.field(particles, Workload(None, softening), np.arange(len(particles)))[1]
        bound = potential + (particles.velocity**2).sum(axis=1) / 2 < 0
        if bound.all():
            return particles
        particles = particles[bound]


def test_a_small_remnant_in_its_stream(step_zero):
    rng, n, mass, fraction, softening = np.random.default_rng(4), 200_000, 3e-4, 0.01, 0.006
    remnant = blob(rng, int(fraction * n), fraction * mass, scale=0.05)
    expected = unbind_at_rest(remnant, softening).mass.sum()
    remnant.position += [40, 0, 0]
    remnant.velocity += [0, 220, 0]
    pool = step_zero(Workload(remnant + stream(rng, n - len(remnant), mass / n), softening))
    found = arrays(pool, "bound")
    assert found["mass"] == pytest.approx(expected, rel=0.1)
    assert found["selected_mass"] == pytest.approx(mass)
    assert np.linalg.norm(found["centre"] - [40, 0, 0]) < 0.02 and np.linalg.norm(found["velocity"] - [0, 220, 0]) < 0.5
    assert arrays(pool, "bound", count=1500)["mass"] == pytest.approx(expected, rel=0.1), "its first sample has too few"
    assert arrays(pool, "bound", id_range=[len(remnant) + 1, n])["mass"] == 0


def test_every_sample_has_the_black_hole(step_zero):
    pool = step_zero("galaxy:n=150000,black_hole_mass=0.05")
    for count in 1000, 30_000:
        assert arrays(pool, "bound", count=count)["type_masses"][5] == pytest.approx(0.05)


def test_a_black_hole_is_bound_to_stars_that_it_outweighs(step_zero):
    rng = np.random.default_rng(5)
    stars = blob(rng, 300, mass=1e-7, scale=0.01, type=3)
    speeds = np.sqrt(Workload.G * 1e-3 / np.linalg.norm(stars.position, axis=1))
    stars.velocity = 0.4 * speeds[:, None] * rng.normal(size=(300, 3))
    pool = step_zero(Workload(stars + Snapshot.of([[0, 0, 0]], mass=1e-3, type=5), 1e-4))
    found = arrays(pool, "bound")
    assert found["type_masses"][5] == pytest.approx(1e-3) and found["bound_count"] > 250


@pytest.mark.parametrize("bodies, type, light", [(1, 5, 0), (1, 1, 1e-12), (1, 1, 0), (40, 1, 1e-12)])
def test_heavy_bodies_among_light_ones(bodies, type, light, step_zero):
    rng = np.random.default_rng(1)
    dust = Snapshot.of(rng.normal(size=(120_000, 3)), 0.1 * rng.normal(size=(120_000, 3)), light)
    heavy = Snapshot.of([0.5, 0, 0] + rng.normal(0, 0.002, (bodies, 3)), 0, 1 / Workload.G / bodies, type)
    pool = step_zero(Workload(heavy + dust, 0.02))
    for count in 1000, 30_000:
        found = arrays(pool, "bound", count=count, members="true")
        assert found["mass"] == pytest.approx(1 / Workload.G, rel=0.01) and set(range(1, bodies + 1)) <= set(found["ids"])
    assert arrays(pool, "centres", count=1)["centres"][0] == pytest.approx([0.5, 0, 0], abs=0.01)
    half = arrays(pool, "bound", sample=0.5, members="true")["ids"]
    assert set(half) <= set(arrays(pool, "particles", sample=0.5)["ids"]), "the favour stays within the selection"


def test_a_dense_body_with_little_of_the_mass(step_zero):
    rng = np.random.default_rng(1)
    body = Snapshot.of([[0.5, 0, 0]], 0, 0.003)
    pool = step_zero(Workload(body + Snapshot.of(rng.normal(size=(400_000, 3)), 0, 1 / 400_000), 0.02))
    assert arrays(pool, "centres", count=1)["centres"][0] == pytest.approx([0.5, 0, 0], abs=0.01)


def test_a_sample_that_has_just_its_share_of_the_heavy_bodies(step_zero):
    """Half of all particles are sampled. Of eight binaries, some have one star among them."""
    rng = np.random.default_rng(1)
    dust = Snapshot.of(rng.normal(size=(60_000, 3)), 0.1 * rng.normal(size=(60_000, 3)), 1e-12)
    stars = Snapshot.of([[0.5, 0, 0], [-0.5, 0, 0]] * 8, 0, 1 / Workload.G, 1)
    pool = step_zero(Workload(stars + dust, 0.02))
    for first in range(1, 17, 2):
        ids = [first, first + 1, *range(17 + 3000 * first, 4017 + 3000 * first)]
        assert {first, first + 1} <= set(arrays(pool, "bound", count=2001, members="true", ids=ids)["ids"])


@pytest.mark.parametrize("softening", [0.06, 0.2])
def test_the_nucleus_of_a_galaxy(softening, step_zero):
    pool = step_zero(f"galaxy:n=3e5,star_fraction=0.8,seed=8,softening={softening},x=5")
    for types in [3], [2, 3], [1, 2, 3]:
        centre = arrays(pool, "centres", count=1, types=types)["centres"][0]
        assert np.linalg.norm(centre - [5, 0, 0]) < softening / 2, types


def test_a_centre_comes_from_the_selected_sphere(step_zero):
    pool = step_zero("galaxy:n=2e4")
    centre = arrays(pool, "centres", count=1, sphere=[4, 0, 0, 2])["centres"][0]
    assert np.linalg.norm(centre - [4, 0, 0]) < 2


def test_a_lopsided_disc_has_its_frame_at_the_nucleus(step_zero):
    rng, softening = np.random.default_rng(6), 0.1
    disc = blob(rng, 20_000, mass=5, scale=3, centre=[1.5, 0, 0], type=2)
    disc.position[:, 2] /= 10
    disc.velocity = 50 * np.cross([0, 0, 1], disc.position)
    pool = step_zero(Workload(disc + blob(rng, 4000, mass=1, scale=0.2, type=3), softening))
    frame = client.connect(pool.servers[0].url, pool.token).at(0).frame(radius=6, types=[2, 3])
    assert np.linalg.norm(frame["centre"]) < softening / 2 and frame["pole"][2] > 0.99
