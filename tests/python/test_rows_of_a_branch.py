"""A series of pictures says what a single picture would, and a thinned history keeps a branch's first steps."""

import json

import pytest

import driftwell as client
from support.program import driftwell
from support.queries import fetch
from support.runs import Runs


def test_pictures_of_a_branch_have_its_units(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", "plummer:n=100", "--name", "a", "--steps", 200, "--keep-every", 100, "--stay"))
    runs.wait_for("a")
    runs.operate("submit", "--branch", 200, "--name", "b", "--steps", 205, "--unit-length", 3.085678e18,
                 "--unit-mass", 1.989e40)
    runs.wait_for("b")
    run = client.connect(runs.pool.servers[0].url, runs.pool.token, progress=False, run="b")
    picture, arrays = (run.series(query, 100, 205, 105, pixels=16) for query in ("picture", "projection"))
    assert (picture[0].time, picture[0].width) == pytest.approx((arrays.times[0], arrays.width[0]))

    steps = [commit["step"] for commit in json.loads(fetch(runs.pool, "runs/b/history", points=10).body)["commits"]]
    assert len(steps) <= 10 and {0, 201, 205} <= set(steps)

    sums = run.series("sums", 100, 100, wait=False)
    done = driftwell("query", "series", f"id={sums.id}", "step=100", "--from", runs.pool.dir, "--run", "b",
                     "--out", tmp_path / "x.png", check=False)
    assert done.returncode == 2 and not (tmp_path / "x.png").exists()


def test_a_sampled_picture_says_so_in_a_series(start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=300000", "--steps", 0, "--stay")
    run = client.connect(pool.servers[0].url, pool.token, progress=False)
    alone, series = run.picture(pixels=64, exact=False), run.series("picture", 0, 0, pixels=64, exact=False, wait=False)
    assert alone.sample < 1 and series.result() == [alone]
    headers = fetch(pool, f"series/{series.id}", step=0).headers
    assert (float(headers["Driftwell-Sample"]), headers["Driftwell-Step"]) == (alone.sample, "0")
    driftwell("query", "series", f"id={series.id}", "step=0", "--from", pool.dir, "--out", tmp_path / "x.png")
    assert (tmp_path / "x.png").read_bytes() == alone.png
