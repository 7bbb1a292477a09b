"""Frames, cuts, means and Fourier sums equal NumPy's on a snapshot, and have the same bits on any split."""

import numpy as np
import pytest

from support import direct
from support.pool import Pool
from support.program import driftwell
from support.queries import arrays, as_snapshot, assert_same, fetch, target
from support.snapshots import Snapshot, read_hdf5
from support.workloads import Workload

IC = "encounter:n=4e4,seed=6,separation=40,softening=0.2,2.mass_factor=0.5,2.inclination=50,2.node=70," \
     "1.black_hole_mass=1e-3"
STEPS = 2
SOFTENING = 0.2
DISC = dict(galaxy=2, types=2)


def stopped_pool(tmp_path_factory, *flags):
    with Pool(tmp_path_factory.mktemp("discs") / "run", "--ic", IC, "--steps", STEPS, "--stay", *flags) as started:
        started.wait_for_step(STEPS)
        for server in started.servers:
            fetch(started, f"steps/{STEPS}", server)
        yield started


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    yield from stopped_pool(tmp_path_factory, "--servers", 3)


@pytest.fixture(scope="module")
def other_pool(tmp_path_factory):
    yield from stopped_pool(tmp_path_factory, "--servers", 5, "--balance", "scrambled")


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    out = tmp_path_factory.mktemp("world") / "world.hdf5"
    driftwell("evolve", "--ic", IC, "--steps", STEPS, "--threads", 2, "--out", out)
    return read_hdf5(out)


@pytest.fixture(scope="module")
def disc(world):
    return world[(world.id >> np.uint64(40) == 2) & (world.type == 2)]


@pytest.fixture(scope="module")
def frame(disc):
    centre, velocity = disc.position.mean(axis=0), disc.velocity.mean(axis=0)
    pole = np.cross(disc.position - centre, disc.velocity - velocity).sum(axis=0)
    return dict(centre=centre, velocity=velocity, pole=pole)


def rotation(pole):
    """Rodrigues' formula for the smallest rotation that takes the z axis to the pole. Its columns are the new axes."""
    pole = np.divide(pole, np.linalg.norm(pole))
    cross = np.cross(np.eye(3), np.cross([0, 0, 1], pole))
    return np.diag([1, -1, -1]) if pole[2] == -1 else np.eye(3) + cross + cross @ cross / (1 + pole[2])


def quantities(particles, centre=0, velocity=0, pole=(0, 0, 1), observer=(0, 0, 1)):
    position, motion = (particles.position - centre) @ rotation(pole), (particles.velocity - velocity) @ rotation(pole)
    (x, y, z), (vx, vy, vz), (lx, ly, lz) = position.T, motion.T, np.cross(position, motion).T
    r, big_r = np.linalg.norm(position, axis=1), np.hypot(x, y)
    return dict(x=x, y=y, z=z, vx=vx, vy=vy, vz=vz, lx=lx, ly=ly, lz=lz, r=r, vr=(position * motion).sum(axis=1) / r,
                speed=np.linalg.norm(motion, axis=1), R=big_r, phi=np.arctan2(y, x), vR=(x * vx + y * vy) / big_r,
                vphi=lz / big_r, vlos=-motion @ np.divide(observer, np.linalg.norm(observer)))


def assert_means(answer, names, values, masses, coordinates, edges):
    def total(weights):
        return np.histogramdd(np.column_stack(coordinates), edges, weights=masses * weights)[0]

    for name in names:
        with np.errstate(invalid="ignore"):
            mean, mean_square = total(values[name]) / total(1), total(values[name]**2) / total(1)
        size = np.abs(values[name]).max()
        np.testing.assert_allclose(answer[f"mean_{name}"], mean, rtol=0, atol=1e-9 * size)
        np.testing.assert_allclose(answer[f"dispersion_{name}"]**2, mean_square - mean**2, rtol=0, atol=1e-9 * size**2)


def test_a_galaxy_and_a_range_of_ids(pool, world):
    for galaxy in 1, 2:
        expected = world[world.id >> np.uint64(40) == galaxy]
        assert_same(as_snapshot(arrays(pool, "particles", galaxy=galaxy)), expected)
        assert arrays(pool, "sums", galaxy=galaxy)["count"] == len(expected)
    ends = world.id[[100, 30_000]]
    assert_same(as_snapshot(arrays(pool, "particles", id_range=ends)), world[100:30_001])
    assert arrays(pool, "sums", id_range=ends, galaxy=2)["count"] == (world.id[100:30_001] >> np.uint64(40) == 2).sum()
    assert arrays(pool, "sums", id_range=world.id[[0, 5]], galaxy=2)["count"] == 0


def test_a_cut_on_each_quantity(pool, world, frame):
    for name, values in quantities(world, **frame).items():
        low, high = np.quantile(values, [0.30001, 0.40001])
        found = arrays(pool, "particles", cut=f"{name}:{low}:{high}", fields="ids", **frame)["ids"]
        np.testing.assert_array_equal(found, world.id[(values >= low) & (values < high)], name)


def test_cuts_combine_with_each_other_and_with_regions(pool, world, frame):
    q = quantities(world, **frame)
    chosen = (q["vphi"] >= 50) & (q["z"] < 1) & (q["r"] <= 9) & (world.type == 2)
    found = arrays(pool, "sums", cut=["vphi:50:", "z::1"], sphere=[*frame["centre"], 9], types=2, **frame)
    assert found["count"] == chosen.sum() > 100


@pytest.mark.parametrize("pole", [None, (0, 0, 5), (0, 0, -1), (1, 0, 0), (1e-3, 2e-3, -1)])
def test_sums_in_a_turned_frame(pole, pool, disc, frame):
    frame = dict(centre=frame["centre"] + 1, velocity=frame["velocity"] - 3, pole=pole or frame["pole"])
    found, q = arrays(pool, "sums", **DISC, **frame), quantities(disc, **frame)
    np.testing.assert_allclose(found["angular_momentum"], [disc.mass @ q[f"l{axis}"] for axis in "xyz"], atol=1e-5)
    np.testing.assert_allclose(found["momentum"], [disc.mass @ q[f"v{axis}"] for axis in "xyz"], atol=1e-7)
    np.testing.assert_allclose(found["centre_of_mass"], disc.position.mean(axis=0), atol=1e-9)
    np.testing.assert_allclose(found["mean_velocity"], disc.velocity.mean(axis=0), atol=1e-9)


@pytest.mark.parametrize("turned", [True, False])
def test_rings_with_means_and_fourier_terms(turned, pool, world, frame):
    frame = frame if turned else dict(centre=frame["centre"])
    names = ["vR", "vphi", "vz", "z", "vlos", "lz"]
    found = arrays(pool, "profile", geometry="cylindrical", rmin=1e-3, rmax=20, bins=24, mean=names, fourier=6, **frame)
    q, edges = quantities(world, **frame), found["edges"]
    mass = np.histogram(q["R"], edges, weights=world.mass)[0]
    assert mass[0] == 0, "an empty ring is part of the test"
    np.testing.assert_array_equal(found["count"], np.histogram(q["R"], edges)[0])
    np.testing.assert_allclose(found["surface_density"], mass / np.pi / np.diff(edges**2), rtol=1e-9)
    assert_means(found, names, q, world.mass, [q["R"]], [edges])

    m = np.arange(7)
    with np.errstate(invalid="ignore"):
        terms = np.array([np.histogram(q["R"], edges, weights=world.mass * np.exp(1j * k * q["phi"]))[0] / mass for k in m])
    np.testing.assert_allclose(found["fourier_amplitude"] * np.exp(1j * m * found["fourier_phase"]), terms.T, atol=1e-9)


def test_shells_and_histograms_with_means(pool, disc, frame):
    q = quantities(disc, **frame)
    shells = arrays(pool, "profile", rmax=15, bins=8, kinematics="true", mean=["vphi", "vr"], **DISC, **frame)
    assert_means(shells, ["vphi", "vr"], q, disc.mass, [q["r"]], [shells["edges"]])
    np.testing.assert_array_equal(shells["mean_vr"], shells["radial_velocity"])

    plane = arrays(pool, "histogram", x="R", xrange=[0, 12], xbins=10, y="phi", yrange=[-3, 3], ybins=7, mean="vR",
                   **DISC, **frame)
    edges = plane["x_edges"], plane["y_edges"]
    np.testing.assert_array_equal(plane["count"], np.histogram2d(q["R"], q["phi"], edges)[0])
    assert_means(plane, ["vR"], q, disc.mass, [q["R"], q["phi"]], edges)


@pytest.mark.parametrize("axis, pixels", [((1, 0, 0), 32), ((0, 0, 1), 32), ((1, -2, 1), 256)])
def test_a_velocity_map(axis, pixels, pool, disc, frame):
    view = dict(axis=axis, width=30, pixels=pixels, **DISC, **frame)
    found, q = arrays(pool, "projection", mean=["vlos", "vphi"], **view), quantities(disc, **frame, observer=axis)
    toward_observer = rotation(frame["pole"]) @ axis / np.linalg.norm(axis)
    np.testing.assert_allclose(np.cross(found["right"], found["up"]), toward_observer, atol=1e-12)
    screen = [(disc.position - frame["centre"]) @ found[direction] for direction in ("up", "right")]
    edges = [np.linspace(-15, 15, pixels + 1)] * 2
    assert_means(found, ["vlos", "vphi"], q, disc.mass, screen, edges)

    channel = arrays(pool, "projection", cut="vlos:10:", weight="count", **view)["density"] * (30 / pixels)**2
    np.testing.assert_allclose(channel, np.histogram2d(*screen, edges, weights=q["vlos"] >= 10)[0])


@pytest.mark.parametrize("count, offset, selection", [(1, 0, {}), (500, 0, DISC), (30, 1e7, {}), (10**5, 3, DISC)])
def test_the_nearest_particles(count, offset, selection, pool, world, disc, frame):
    point, among = frame["centre"] + offset, disc if selection else world
    distances = np.linalg.norm(among.position - point, axis=1)
    order = np.argsort(distances)[:count]
    found = arrays(pool, "nearest", centre=point, count=count, **selection)
    assert_same(as_snapshot(found), among[order])
    np.testing.assert_allclose(found["distances"], distances[order], rtol=1e-12)


def unbind(particles):
    """The same rule as Driftwell's, with direct summation."""
    while True:
        potential = direct.field(particles, Workload(None, SOFTENING), np.arange(len(particles)))[1]
        core = particles[np.argsort(potential)[:max(20, len(particles) // 20)]]
        bound = potential + ((particles.velocity - core.velocity.mean(axis=0))**2).sum(axis=1) / 2 < 0
        if bound.all():
            return particles, core.position.mean(axis=0)
        particles = particles[bound]


def test_the_self_bound_part_of_a_mixture(pool, world, frame):
    """A sphere around the lesser galaxy also holds some of the other's halo, which passes through at high speed."""
    sphere = [*frame["centre"], 7]
    inside = world[np.linalg.norm(world.position - frame["centre"], axis=1) <= 7]
    expected, centre = unbind(inside)
    assert 0.2 < expected.mass.sum() / inside.mass.sum() < 0.95

    found = arrays(pool, "bound", sphere=sphere, members="true")
    assert len(np.setxor1d(found["ids"], expected.id)) <= 0.005 * len(expected)
    assert found["mass"] == pytest.approx(expected.mass.sum(), rel=0.01)
    assert found["selected_mass"] == pytest.approx(inside.mass.sum())
    np.testing.assert_allclose(found["centre"], centre, atol=0.02)


def test_a_sample_gives_the_bound_mass_and_a_stream_has_none(pool, world):
    whole, sampled = (arrays(pool, "bound", galaxy=2, count=count) for count in (200_000, 3000))
    assert whole["mass"] == pytest.approx(world.mass[world.id >> np.uint64(40) == 2].sum(), rel=0.01)
    assert sampled["mass"] == pytest.approx(whole["mass"], rel=0.03) and sampled["sample_count"] < 3500
    for selection in dict(ids=world.id[world.id >> np.uint64(40) == 2][::100]), dict(galaxy=2, types=4):
        nothing = arrays(pool, "bound", **selection)
        assert nothing["mass"] == 0 and np.isnan(nothing["centre"]).all()


def test_the_rotation_curve(pool, world, frame):
    found = arrays(pool, "rotation-curve", rmax=12, count=6, **frame)
    angles = np.arange(8) * np.pi / 4
    outward = np.column_stack([np.cos(angles), np.sin(angles), 0 * angles]) @ rotation(frame["pole"]).T
    points = frame["centre"] + found["radii"][:, None, None] * outward
    together = Snapshot.of(points.reshape(-1, 3), mass=0) + world
    acceleration = direct.field(together, Workload(None, SOFTENING), np.arange(48))[0].reshape(6, 8, 3)
    expected = np.sqrt(-(acceleration * outward).sum(axis=2).mean(axis=1) * found["radii"])
    np.testing.assert_allclose(found["circular_speed"], expected, rtol=1e-6)


def test_the_bits_do_not_depend_on_the_split(pool, other_pool, frame):
    for kind, parameters in [
        ("profile", dict(geometry="cylindrical", rmax=30, mean=["vphi", "phi"], fourier=6)),
        ("projection", dict(axis=[0, -1, 0], width=100, pixels=200, mean="vlos", cut="R::50")),
        ("histogram", dict(x="vR", xrange=[-99, 99], y="vphi", yrange=[0, 300], mean="z", galaxy=2)),
        ("bound", dict(cut="r::8", count=1000, members="true")),
        ("nearest", dict(count=100, cut="vphi:0:")),
        ("centres", dict(cut="r::100")),
        ("rotation-curve", dict(rmax=30, count=32)),
    ]:
        here, there = (arrays(one, kind, **parameters, **frame) for one in (pool, other_pool))
        assert {name: here[name].tobytes() for name in here} == {name: there[name].tobytes() for name in there}


@pytest.mark.parametrize("kind, parameters, status, words", [
    ("sums", dict(cut="R:1"), 400, "QUANTITY:LOW:HIGH"), ("sums", dict(cut="colour:0:1"), 400, "vphi"),
    ("sums", dict(cut="R:2:1"), 400, "must rise"), ("sums", dict(cut="R:nan:1"), 400, "finite"),
    ("sums", dict(pole=[0, 0, 0]), 400, "0,0,0"), ("sums", dict(galaxy=0), 400, "from 1"),
    ("sums", dict(id_range=[5, 4]), 400, "FIRST,LAST"), ("particles", dict(pole=[0, 0, 1]), 400, "only with cut"),
    ("profile", dict(rmax=5, fourier=2), 400, "cylindrical"), ("profile", dict(rmax=5, mean=["z", "z"]), 400, "twice"),
    ("profile", dict(rmax=5, geometry="cylindrical", kinematics="true"), 400, "mean=vR"),
    ("projection", dict(mean="vlos", pixels=64), 400, "format=npz"),
    ("projection", dict(mean="vlos", format="npz"), 413, "256 by 256"),
    ("nearest", dict(centre=[0, 0, 0], sphere=[0, 0, 0, 1]), 400, "cut=r"),
    ("bound", dict(count=10**6), 400, "200000"), ("rotation-curve", {}, 400, "rmax"),
    ("rotation-curve", dict(rmax=1e90), 400, "too far"),
    ("projection", dict(axis="y", mean="vlos", pixels=8, format="npz"), 400, "0,-1,0"),
    ("projection", dict(axis="y", cut="vlos:0:"), 400, "0,-1,0"),
    *((kind, dict(galaxy=3), 400, "no galaxy 3") for kind in ("particles", "sums", "centres", "bound", "nearest")),
    ("profile", dict(galaxy=7, rmax=5), 400, "no galaxy 7"),
    ("projection", dict(galaxy=3, centre=[0, 0, 0], width=9), 400, "no galaxy 3"),
])
def test_senseless_requests_are_refused(kind, parameters, status, words, pool):
    answer = pool.request(target(f"steps/{STEPS}/{kind}", **parameters))
    assert answer.status == status and words in answer.body.decode(), answer.body


def test_tracks_of_nothing_are_refused(pool, world):
    for selection, words in (dict(ids=world.id[:3], galaxy=3), "no galaxy 3"), (dict(ids=[1, 2]), "any of those IDs"):
        answer = pool.request(target("tracks", **selection))
        assert answer.status == 400 and words in answer.body.decode(), answer.body
