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
    with stand_in(lambda target: json_answer({}) if target == "/v1/status" else half) as dying:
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
