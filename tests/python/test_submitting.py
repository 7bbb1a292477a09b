"""A researcher submits runs from Python, with a key and a URL."""

import numpy as np
import pytest

import driftwell
from support import program
from support.runs import Runs


def test_a_suite_and_arrays_of_a_submitter(start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=200", "--name", "live", "--steps", 1, "--stay")
    Runs(pool).operate("token", "ada", "--submitter", "--disk", "260kB", "--out", tmp_path / "ada")
    ada = dict(pool=pool.servers[0].url, key=tmp_path / "ada.key", token=(tmp_path / "ada").read_text())

    suite = driftwell.submit(ic="plummer:n=200", vary={"seed": np.arange(3, 5)}, dt=0.01, until=0.04, name="s", **ada)
    assert [run.name for run in suite] == ["s-seed-3", "s-seed-4"]
    suite[1].wait()
    assert suite[1].status()["digest"] == program.evolve_digests("plummer:n=200,seed=4", 4, "--dt", 0.01)[4]

    points = np.random.default_rng(1).normal(size=(200, 3))
    own = driftwell.submit(points, points / 10, 0.005, softening=0.1, dt=0.01, G=1, time=1, until=1.02, **ada)
    own.wait()
    assert own.status()["step"] == 2
    assert driftwell.connect(ada["pool"], ada["token"]).name == "live"

    with pytest.raises(driftwell.BadRequest, match="first 2 of 3.*limit") as refusal:
        driftwell.submit("plummer:n=200", vary={"seed": range(3)}, steps=1, **ada)
    assert len(refusal.value.runs) == 2
