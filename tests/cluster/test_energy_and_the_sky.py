"""The sky equals galpy's, and energies equal NumPy's on an export with forces. Neither depends on the split."""

import io

import h5py
import numpy as np
import pytest

from support.pool import Pool
from support.program import driftwell
from support.queries import arrays, fetch, target
from support.snapshots import Snapshot, read_hdf5, write_hdf5
from support.workloads import Workload, blob

RUN = ("--ic", "encounter:n=210000,seed=3,separation=60,1.black_hole_mass=1e-3,2.mass_factor=0.02",
       "--softening", "0,0.3,0.1,0.1,0,0.05", "--external", "plummer:mass=5,scale=30")
SUN = np.array([-8.122, 0, 0.0208, 12.9, 245.6, 7.78])


def stopped_pool(tmp_path_factory, *flags):
    with Pool(tmp_path_factory.mktemp("sky") / "run", *RUN, "--steps", 0, "--stay", *flags) as started:
        started.wait_for_step(0)
        for server in started.servers:
            fetch(started, "steps/0", server)
        yield started


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    yield from stopped_pool(tmp_path_factory, "--servers", 3)


@pytest.fixture
def other_pool(tmp_path_factory):
    yield from stopped_pool(tmp_path_factory, "--servers", 4)


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    out = tmp_path_factory.mktemp("world") / "world.hdf5"
    driftwell("evolve", *RUN, "--steps", 0, "--forces", "--threads", 2, "--out", out)
    return read_hdf5(out)


def galpys_sky(world):
    """galpy's galactocentric axes are left-handed, with the Sun at a positive x."""
    coords = pytest.importorskip("galpy.util.coords")
    sun = dict(Xsun=-SUN[0], Zsun=SUN[2], _extra_rot=False)
    place = coords.galcenrect_to_XYZ(*(world.position * [-1, 1, 1]).T, **sun)
    motion = coords.galcenrect_to_vxvyvz(*(world.velocity * [-1, 1, 1]).T, vsun=SUN[3:] * [-1, 1, 1], **sun)
    lbd = coords.XYZ_to_lbd(*place.T, degree=True).T
    moving = coords.vxvyvz_to_vrpmllpmbb(*motion.T, *lbd.copy(), degree=True).T
    return dict(zip(["l", "b", "distance", "vlos", "pm_l", "pm_b"], [*lbd, *moving]))


def test_the_sky_is_galpys(pool, world):
    sky = galpys_sky(world)
    for name, values in sky.items():
        low, high = np.quantile(values, [0.300002, 0.310002])
        found = arrays(pool, "particles", cut=f"{name}:{low}:{high}", fields="ids", observer=SUN)["ids"]
        np.testing.assert_array_equal(found, world.id[(values >= low) & (values < high)], name)

    for start in 0, -180:
        found = arrays(pool, "histogram", x="l", xrange=[start, start + 360], xbins=12, y="b", yrange=[-90, 90],
                       ybins=6, mean=["pm_l", "pm_b", "vlos", "distance"], observer=SUN)
        place, edges = ((sky["l"] - start) % 360 + start, sky["b"]), (found["x_edges"], found["y_edges"])
        np.testing.assert_array_equal(found["count"], np.histogram2d(*place, edges)[0])
        for name in "pm_l", "pm_b", "vlos", "distance":
            total = np.histogram2d(*place, edges, weights=world.mass * sky[name])[0]
            np.testing.assert_allclose(found[f"mean_{name}"], total / found["mass"], rtol=1e-6)


def test_the_observer_is_in_the_frame(pool, world):
    """With the pole along y, the frame's x, y and z are the run's x, -z and y."""
    frame = dict(centre=[1, 2, 3], velocity=[10, 20, 30], pole=[0, 1, 0], observer=[0, 8, 0, 5, 6, 7])
    offset, motion = world.position - [1, 2, -5], world.velocity - [15, 27, 24]
    receding = (offset * motion).sum(axis=1) / np.linalg.norm(offset, axis=1)
    longitude = np.degrees(np.arctan2(offset[:, 0], offset[:, 2]))
    expected = (receding >= 50) & (offset[:, 1] >= 0) & (longitude >= -20) & (longitude < 45)
    assert arrays(pool, "sums", cut=["vlos:50:", "b:0:", "l:-20:45"], **frame)["count"] == expected.sum() > 1000


def test_potentials_and_energies_are_an_exports(pool, world):
    found = arrays(pool, "particles", fields="ids,potential")
    smooth = found["potential"][np.argsort(found["ids"])]
    errors = np.abs(smooth / world.potential - 1)
    assert np.median(errors) < 2e-4 and np.quantile(errors, 0.99) < 1e-3 and errors.max() < 5e-3
    with h5py.File(io.BytesIO(fetch(pool, "steps/0/particles", fields="ids,potential").body)) as file:
        disc = file["PartType2/Potential"][:][np.argsort(file["PartType2/ParticleIDs"])]
    np.testing.assert_array_equal(disc, smooth[world.type == 2])

    velocity = world.velocity - [10, 0, -5]
    energy, lz = (velocity**2).sum(axis=1) / 2 + world.potential, np.cross(world.position, velocity)[:, 2]
    plane = arrays(pool, "histogram", x="lz", xrange=[-9e3, 9e3], xbins=16, y="energy", yrange=[-3e5, 0], ybins=16,
                   velocity=[10, 0, -5])
    expected = np.histogram2d(lz, energy, (plane["x_edges"], plane["y_edges"]))[0]
    assert np.abs(plane["count"] - expected).sum() < 2e-3 * expected.sum()

    bound = np.isin(world.id, arrays(pool, "particles", cut="energy::-1e5", velocity=[10, 0, -5], fields="ids")["ids"])
    assert bound[energy < -1.002e5].all() and not bound[energy > -0.998e5].any() and 1000 < bound.sum() < 200_000


def test_the_bits_depend_neither_on_the_split_nor_on_a_dead_server(pool, other_pool):
    query = dict(rmax=100, mean=["energy", "pm_l"], cut="potential:-1e5:", observer=SUN, sample=0.1)
    other_pool.servers[2].kill()
    here, there = (arrays(one, "profile", **query) for one in (pool, other_pool))
    assert here["count"].sum() > 1000
    assert {name: here[name].tobytes() for name in here} == {name: there[name].tobytes() for name in there}


def test_point_masses_tracers_and_a_far_clump(start_pool, tmp_path):
    rng = np.random.default_rng(2)
    bodies = Snapshot.of([[0, 0, 0], [1e-3, 0, 0], [1e-3, 1e-5, 0], [5, 5, 5], [5, 5, 5]], 1, [1e3, 1e-3, 0, 1, 1])
    workload = Workload(bodies + blob(rng, 200, 1e-3, 1e-2, 1e4) + blob(rng, 3000), 1e-6, 1e-9, kernel="plummer")
    pool = start_pool("--ic", write_hdf5(tmp_path / "in.hdf5", workload.snapshot), *workload.flags(), "--steps", 0,
                      "--stay", "--servers", 2)
    pool.wait_for_step(0)
    driftwell("export", "--from", pool.dir, "--forces", "--out", tmp_path / "all.hdf5")
    world = read_hdf5(tmp_path / "all.hdf5")
    for i in 0, 1, 2, 3, 5, 6, 300:
        cut = f"potential:{1.002 * world.potential[i]}:{0.998 * world.potential[i]}"
        assert arrays(pool, "sums", ids=world.id[i], cut=cut)["count"] == 1, i


@pytest.mark.parametrize("kind, parameters, words", [
    ("sums", dict(cut="b:0:1"), "needs observer"), ("particles", dict(observer=SUN), "only with cut"),
    ("sums", dict(cut="l:-30:330", observer=SUN), "-180 to 180"),
    ("sums", dict(observer=[0, 0, 9, 0, 0, 0]), "cannot both be 0")])
def test_senseless_requests_are_refused(kind, parameters, words, pool):
    answer = pool.request(target(f"steps/0/{kind}", **parameters))
    assert answer.status == 400 and words in answer.body.decode(), answer.body


def test_the_same_request_gets_the_same_potentials(pool):
    def potentials(server):
        found = np.load(io.BytesIO(fetch(pool, "steps/0/particles", server, fields="ids,potential", format="npz").body))
        return found["potential"][np.argsort(found["ids"])].tobytes()

    assert len({potentials(server) for server in pool.servers * 2}) == 1
