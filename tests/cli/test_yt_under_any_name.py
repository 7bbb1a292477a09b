"""yt reads a snapshot rightly whatever its name, if it gets the box that the command advises."""

import json
import re

import numpy as np
import pytest

from support.snapshots import Snapshot, write_hdf5

yt = pytest.importorskip("yt")
FLAGS = "--softening", 0.1, "--dt", 1e-4, "--G", 43007.1, "--steps", 0


def test_yt_opens_a_snapshot_with_gas_under_any_name(evolve, driftwell, tmp_path):
    particles = evolve("plummer:n=2000", 0).snapshot()
    particles.type[:300] = 0
    out = tmp_path / "out.h5"
    driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", particles), *FLAGS, "--gas-as-collisionless",
              "--out", out)
    assert len(yt.load(out).all_data()["all", "particle_mass"]) == 2000


@pytest.mark.parametrize("middle", [0, -300])
def test_in_the_advised_box_yt_does_not_wrap_one_galaxy_onto_the_other(middle, evolve, driftwell, tmp_path):
    one = evolve("plummer:n=2000,mass=1,radius=0.5", 0).snapshot().position + middle
    pair, centre = Snapshot.of(np.r_[one - [50, 0, 0], one + [50, 0, 0]], 0, 1e-3), np.array([-50., 0, 0]) + middle
    out = tmp_path / "out.hdf5"
    said = driftwell("evolve", "--ic", write_hdf5(tmp_path / "in.hdf5", pair), *FLAGS, "--out", out).stderr
    data = yt.load(out, bounding_box=json.loads(re.search(r"bounding_box=(.*) \* 3", said)[1]) * 3)
    found = data.sphere(data.arr(centre, "code_length"), (50, "code_length"))["all", "particle_mass"]
    assert len(found) == (np.linalg.norm(pair.position - centre, axis=1) < 50).sum()


def test_in_the_advised_box_yt_plots_a_system_about_the_origin(evolve, tmp_path):
    result = evolve("plummer:n=500", 0)
    data = yt.load(result.path, bounding_box=json.loads(re.search(r"bounding_box=(.*) \* 3", result.stderr)[1]) * 3)
    plot = yt.ParticleProjectionPlot(data, "z", ("all", "particle_mass"))
    assert np.nansum(plot.frb["all", "particle_mass"]).to_value("code_mass") == pytest.approx(100)
