"""What yt has read can be given back to the package, and `frame` takes what `centres` takes."""

import numpy as np
import pytest
import unyt

import driftwell
from driftwell import submitting
from support.pool import Pool


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("arrays") / "run", "--ic", "galaxy:n=3000", "--steps", 0, "--stay") as pool:
        pool.wait_for_step(0)
        yield driftwell.connect(pool.servers[0].url, pool.token, progress=False)


def as_yt_gives(values, unit="dimensionless"):
    return unyt.unyt_array(np.asarray(values, np.float64), unit)


def test_ids_from_yt_select_their_particles(run):
    plain = np.sort(run.particles("ids").ids)[100:120]
    ids = as_yt_gives(plain)
    for selection in dict(ids=ids), dict(ids=list(ids)), dict(id_range=(ids.min(), ids.max())):
        assert sorted(run.particles("ids", **selection).ids) == list(plain)
    assert list(run.tracks(ids[0]).ids) == [plain[0]]
    assert list(submitting._whole_numbers("ids", ids)) == list(plain)


def test_other_numbers_without_a_dimension_are_plain_numbers(run):
    plain = run.sums(types=[2], pole=(0, 0.5, 1), sample=0.5, cut={"phi": (0.5, 2)})
    marked = run.sums(types=as_yt_gives([2]), pole=as_yt_gives([0, 0.5, 1]), sample=as_yt_gives([0.5])[0],
                      cut={"phi": as_yt_gives([0.5, 2])})
    assert marked.count == plain.count > 0


@pytest.mark.parametrize("ids, why", [(as_yt_gives([2**53 + 2]), "rounded"), (as_yt_gives([7], "kpc"), "unit")])
def test_what_cannot_be_an_id_is_refused(run, ids, why):
    with pytest.raises(driftwell.BadRequest, match=why):
        run.sums(ids=ids)


def test_a_frame_heeds_sources(run):
    ids = run.particles("ids").ids
    selection = dict(types=[2, 3], sources=[(ids.min(), ids.max())])
    frame = run.frame(10, **selection)
    assert list(frame["centre"]) == list(run.centres(1, **selection).centres[0]) and abs(frame["pole"][2]) > 0.9
