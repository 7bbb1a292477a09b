"""Answers that are too large for memory or break off, and queries about degenerate worlds."""

import io
import json

import numpy as np
import pytest
from PIL import Image

from support.pool import Answer
from support.program import driftwell
from support.queries import arrays, as_snapshot, assert_same, fetch, within
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.stand_in import json_answer, stand_in


def test_a_large_answer_goes_through_the_disk(start_pool, tmp_path):
    position = np.random.default_rng(5).normal(size=(250_000, 3))
    ic = write_hdf5(tmp_path / "ic.hdf5", Snapshot.of(position))
    pool = start_pool("--ic", ic, "--softening", 0.01, "--dt", 1e-6, "--G", 1, "--steps", 0, "--stay", "--servers", 2)
    driftwell("export", "--from", pool.servers[0].url, "--out", tmp_path / "all.hdf5",
              env={"DRIFTWELL_TOKEN": pool.token})
    world = read_hdf5(tmp_path / "all.hdf5")
    assert_same(read_hdf5(io.BytesIO(fetch(pool, "steps/0/particles").body)), world)
    for format in "npz", "npy":
        found = as_snapshot(np.load(io.BytesIO(fetch(pool, "steps/0/particles", format=format).body)))
        assert_same(found[np.argsort(found.id)], world)
    assert not list(pool.servers[0].dir.glob("scratch/*"))


def test_an_answer_that_breaks_off_is_not_joined_to_the_next(start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 0, "--stay")
    pool.wait_for_step(0)
    half = Answer(200, {"Content-Length": 2_000_000}, bytes(1_000_000))
    with stand_in(lambda target: json_answer({}) if target.startswith("/v1/status") else half) as dying:
        listing = pool.dir / "servers.json"
        first, *others = json.loads(listing.read_text())
        listing.write_text(json.dumps([{**first, "url": dying}, *others]))
        done = driftwell("query", "--from", pool.dir, "particles", "--out", tmp_path / "out.npy", check=False)
    assert done.returncode == 1 and "broke off" in done.stderr and not list(tmp_path.glob("out.*"))


def awkward_worlds():
    cloud = np.random.default_rng(8).normal(size=(3000, 3))
    return {"one particle": Snapshot.of([[1, 2, 3]]),
            "coincident": Snapshot.of(np.zeros((500, 3))),
            "an escaper": Snapshot.of(np.vstack([cloud, [1e12, 0, 0]])),
            "far and flat": Snapshot.of(cloud * [1, 1, 0] + 1e9),
            "tracers and a giant": Snapshot.of(cloud, mass=np.r_[1e12, np.zeros(1000), np.ones(1999)])}


@pytest.mark.parametrize("name", awkward_worlds())
def test_an_awkward_world(start_pool, tmp_path, name):
    ic = write_hdf5(tmp_path / "ic.hdf5", awkward_worlds()[name])
    pool = start_pool("--ic", ic, "--softening", 0.01, "--dt", 1e-9, "--G", 1, "--steps", 0, "--stay")
    pool.wait_for_step(0)
    driftwell("export", "--from", pool.dir, "--forces", "--out", tmp_path / "all.hdf5")
    world = read_hdf5(tmp_path / "all.hdf5")
    centre = world.position[0]
    for radius in 0, 1:
        assert_same(as_snapshot(arrays(pool, "particles", sphere=[*centre, radius])), within(world, centre, radius))
    np.testing.assert_allclose(arrays(pool, "particles", fields="potential")["potential"], world.potential, rtol=1e-2)
    np.testing.assert_allclose(arrays(pool, "sums")["mass"], world.mass.sum(), rtol=1e-14)
    assert np.linalg.norm(arrays(pool, "centres")["centres"][0] - centre) < 5
    assert np.array(Image.open(io.BytesIO(fetch(pool, "steps/0/projection").body))).max() == 255


@pytest.fixture
def step_zero(start_pool, tmp_path):
    """step_zero(particles) gives a pool that holds them, and an export of that step."""
    def start(particles, softening=0.01, name="run"):
        ic = particles if not isinstance(particles, Snapshot) else write_hdf5(tmp_path / f"{name}.hdf5", particles)
        pool = start_pool("--ic", ic, "--softening", softening, "--dt", 1e-4, "--G", 1, "--steps", 0, "--stay", name=name)
        pool.wait_for_step(0)
        driftwell("export", "--from", pool.dir, "--out", tmp_path / f"{name}-0.hdf5")
        return pool, read_hdf5(tmp_path / f"{name}-0.hdf5")
    return start


def test_a_run_that_began_from_a_sample_is_sampled_like_any_other(step_zero, tmp_path):
    first, _ = step_zero(Snapshot.of(np.random.default_rng(2).normal(size=(200_000, 3))), name="first")
    (tmp_path / "fifth.hdf5").write_bytes(fetch(first, "steps/0/particles", sample=0.2).body)
    first.kill()
    pool, world = step_zero(tmp_path / "fifth.hdf5")
    for share in 0.01, 0.2, 0.5:
        assert arrays(pool, "sums", sample=share)["count"] == pytest.approx(share * len(world), rel=0.2)
    rough = arrays(pool, "projection", centre=[0, 0, 0], width=20, pixels=10, exact="false")
    assert rough["sample"] == 1 / 64 and 4 * rough["density"].sum() == pytest.approx(world.mass.sum(), rel=0.2)
    some = world[::7]
    listed = fetch(pool, "steps/0/particles", body=" ".join(map(str, some.id)).encode())
    assert_same(read_hdf5(io.BytesIO(listed.body)), some)


def test_dispersions_of_light_and_cold_particles(step_zero):
    chance = np.random.default_rng(1)
    world = Snapshot.of(chance.normal(size=(2000, 3)) * 50, chance.normal(size=(2000, 3)) * 100, 100 / 2000)
    streams = {5: (1e-10, 0.5), 2: (1e-11, 0.5), 3: (1e-21, 0.5), 4: (1e-3, 1e-5)}  # The mass, and the dispersion.
    for kind, (mass, dispersion) in streams.items():
        world += Snapshot.of(chance.normal(size=(1000, 3)) * 0.1 + [0, 0, 1000],
                             chance.normal(size=(1000, 3)) * [0, 0, dispersion] + [0, 0, 220],
                             mass * chance.uniform(1, 2, 1000), kind)
    pool, world = step_zero(world)
    for kind in streams:
        stream = world[world.type == kind]
        outward = (stream.position * stream.velocity).sum(axis=1) / np.linalg.norm(stream.position, axis=1)
        answers = [
            (arrays(pool, "projection", types=kind, centre=[0, 0, 0], width=10, pixels=1, mean="vz"), "dispersion_vz"),
            (arrays(pool, "histogram", types=kind, x="x", xrange=[-5, 2995], xbins=300, y="y", yrange=[-5, 2995],
                    ybins=300, mean="vz"), "dispersion_vz"),
            (arrays(pool, "profile", types=kind, rmax=2000, bins=1, kinematics="true"), "radial_dispersion")]
        for answer, name in answers:
            values = outward if name == "radial_dispersion" else stream.velocity[:, 2]
            offsets = values - np.average(values, weights=stream.mass)
            expected = np.average(offsets**2, weights=stream.mass) ** 0.5
            assert answer[name].flat[0] == pytest.approx(expected, rel=1e-4), (kind, name)


def test_particles_on_the_edges_of_bins(step_zero):
    lattice = np.stack(np.meshgrid(np.arange(100), np.arange(5), np.arange(4)), -1).reshape(-1, 3)
    pool, world = step_zero(Snapshot.of(lattice))
    x, radius = world.position[:, 0], np.linalg.norm(world.position, axis=1)

    def counts(values, edges):
        return np.histogram(values[values < edges[-1]], edges)[0]

    for low, high, bins in (0, 100, 100), (0, 98, 2), (-5, 45, 50), (0, 11, 15), (0, 47, 47), (0, 7, 343):
        answer, edges = arrays(pool, "histogram", x="x", xrange=[low, high], xbins=bins), np.linspace(low, high, bins + 1)
        np.testing.assert_array_equal(answer["x_edges"], edges)
        np.testing.assert_array_equal(answer["count"], counts(x, edges))
    for edges in [1, 2, 4, 8, 16, 32, 64], [1, 10, 100], [1, 3, 9, 27, 81]:
        answer = arrays(pool, "profile", rmin=1, rmax=edges[-1], bins=len(edges) - 1)
        np.testing.assert_array_equal(answer["edges"], edges)
        np.testing.assert_array_equal(answer["count"], counts(radius, edges))
    picture = arrays(pool, "projection", centre=[49, 0, 0], width=98, pixels=2, weight="count")
    np.testing.assert_allclose(picture["density"].sum(axis=0) * 49**2, counts(x, [0, 49, 98]))


def test_potentials_beside_a_point_mass(step_zero):
    cluster = Snapshot.of(np.random.default_rng(1).normal(size=(1000, 3)), mass=1e-3)
    pool, world = step_zero(cluster + Snapshot.of([[0, 0, 0]], mass=0.01, type=5), "1e-3," * 5 + "1e-20")
    distance = np.linalg.norm(world.position[:, None] - world.position, axis=2) + np.diag(np.full(len(world), np.inf))
    np.testing.assert_allclose(arrays(pool, "particles", fields="potential")["potential"],
                               -(world.mass / distance).sum(axis=1), rtol=1e-2)


def test_a_picture_that_aims_itself_keeps_the_frame_of_its_cuts_and_means(step_zero):
    pool, world = step_zero(Snapshot.of(np.random.default_rng(1).normal(size=(5000, 3)) + [3, 0, 0]))
    x, y, z = world.position.T
    for name, values, frame in ("z", z, {}), ("R", np.hypot(x, y), {}), ("z", x, {"pole": [1, 0, 0]}):
        question = dict(cut=f"{name}:1:2", **frame)
        first = arrays(pool, "projection", pixels=16, **question)
        again = arrays(pool, "projection", pixels=16, centre=first["centre"], width=first["width"], **question)
        np.testing.assert_array_equal(first["density"], again["density"])
        whole = arrays(pool, "projection", pixels=1, width=100, mean=name, **question)
        assert whole[f"mean_{name}"].item() == pytest.approx(values[(values >= 1) & (values < 2)].mean())
    assert arrays(pool, "projection", pixels=16, cut="z:1:2")["centre"][0] == pytest.approx(3, abs=0.3)
