"""`driftwell.submit` makes branches, to which it adds arrays and from which it removes selections."""

from typing import Any

import numpy as np
import pytest
import unyt

import driftwell
from support.runs import Runs

GALAXY = 2**40


def test_a_branch_takes_arrays_and_a_selection(start_pool: Any) -> None:
    pool = start_pool("--name", "parent", "--ic", "encounter:n=2000", "--steps", 4, "--stay")
    Runs(pool).wait_for("parent")
    parent = driftwell.connect(pool.servers[0].url, pool.token, progress=False)

    def branch(*arrays: Any, **settings: Any) -> Any:
        return driftwell.submit(*arrays, pool=pool.dir, **{"branch": 2, "run": "parent", **settings})

    assert branch(name="plain").wait().record()["digest"] == parent.at(4).record()["digest"]

    places, velocities = np.random.default_rng(1).normal(0, 50, (2, 100, 3))
    edited = branch(places * 1000 * unyt.pc, velocities, 0, types=4, name="edited",
                    remove={"types": [2, 3], "sphere": ((0, 0, 0), 500), "cut": {"z": (0, None)}})
    edited.wait()
    added = edited.at(2).particles(galaxy=3)
    assert np.array_equal(added.ids, 3 * GALAXY + np.arange(1, 101)) and not added.masses.any()
    assert np.allclose(added.coordinates, places, atol=1e-4) and np.allclose(added.velocities, velocities)
    before = parent.at(2).particles()
    stays = (before.types == 1) | (before.coordinates[:, 2] < 0)
    assert np.array_equal(edited.at(4).particles(types=[1, 2, 3]).ids, before.ids[stays]) and not stays.all()

    again = branch(places, velocities, 1e-3, run="edited", branch=4, steps=5)
    assert again.wait().sums(galaxy=4)["count"] == 100

    arrays = places, velocities, 0
    for given, settings, words in [
            (arrays, {"ids": before.ids[:100]}, "already"), (arrays[:2], {}, "give either"),
            (arrays, {"time": 1}, "has its own"), (arrays, {"add": "x.hdf5"}, "arrays or add"),
            ((places * unyt.kpc, velocities, 0), {"G": 1}, "plain numbers"), ((), {"remove": {}}, "needs a selection"),
            (arrays, {"branch": None, "run": None, "remove": {"galaxy": 1}}, "--branch")]:
        with pytest.raises(driftwell.BadRequest, match=words):
            branch(*given, **settings)


@pytest.mark.parametrize("step", [2, 4])
def test_no_track_joins_a_removed_particle_and_a_new_one(step: int, start_pool: Any) -> None:
    pool = start_pool("--name", "parent", "--ic", "encounter:n=1000", "--steps", 4, "--keep-every", 2, "--stay")
    Runs(pool).wait_for("parent")
    old = driftwell.connect(pool.servers[0].url, pool.token, progress=False).at(0).particles()
    removed = old.ids >= 2 * GALAXY
    driftwell.submit(pool=pool.dir, run="parent", branch=2, remove={"galaxy": 2}, name="lone", steps=4).wait()

    def add(name: str, ids: Any) -> Any:
        run = driftwell.submit(old.coordinates[removed], old.velocities[removed], old.masses[removed], ids,
                               old.types[removed], pool=pool.dir, run="lone", branch=step, name=name, steps=6)
        run.wait()
        return run

    assert set(add("default", None).at(6).particles().ids // GALAXY) == {1, 3}
    reused, one = add("reused", old.ids[removed]), old.ids[removed][:1]
    with pytest.raises(driftwell.BadRequest, match="given their IDs to new ones"):
        reused.tracks(one, steps=[0, 6])
    with pytest.raises(driftwell.BadRequest, match="added or removed"):
        reused.at(6).groups(since=0)
    assert list(reused.tracks(one, steps=[step, 6]).steps) == [step, 6]
    assert list(reused.tracks(old.ids[~removed][:1], steps=[0, 6]).steps) == [0, 6]
