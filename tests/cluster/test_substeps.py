"""Step S of a run with K substeps is step S * K of a run without, in one process and on a pool."""

import json
import re
from pathlib import Path

import pytest

from support.consortium import Consortium
from support.program import json_lines, wait_until
from support.queries import target

IC = "merger:n=20000,seed=5"


def evolve(driftwell, ic, steps, *flags, out="/dev/null"):
    return json_lines(driftwell("evolve", "--ic", ic, "--steps", steps, "--out", out, "--json", *flags).stdout)


def states(lines):
    return [(line["time"], line["digest"], line.get("energy")) for line in lines]


def test_evolve_and_its_snapshots(driftwell, tmp_path):
    expected = evolve(driftwell, IC, 12)
    assert states(evolve(driftwell, IC, 2, "--substeps", 3, out=tmp_path / "six.hdf5")) == states(expected[:7:3])
    assert evolve(driftwell, tmp_path / "six.hdf5", 2)[-1]["digest"] == expected[12]["digest"]
    assert evolve(driftwell, tmp_path / "six.hdf5", 1, "--substeps", 1)[-1]["digest"] == expected[7]["digest"]
    assert evolve(driftwell, tmp_path / "six.hdf5", 2, "--backward")[-1]["digest"] == expected[0]["digest"]


# Two substeps are stored as kicks, and twenty as whole slices.
@pytest.mark.parametrize("substeps, steps", [(2, 30), (20, 6), (25, 5)])
def test_a_pool_that_loses_a_server(start_pool, driftwell, tmp_path, substeps, steps):
    expected = evolve(driftwell, IC, substeps * steps)[::substeps]
    pool = start_pool("--ic", IC, "--substeps", substeps, "--steps", steps, "--servers", 4, "--keep-every", 1, "--stay")
    pool.wait_for_step(2)
    pool.servers[1].kill()
    pool.wait_for_step(steps)
    assert states(pool.lines) == states(expected)

    status = pool.status()
    assert status["run"]["substeps"] == substeps
    assert status["per_day"]["time"] > 0 and status["per_day"]["bytes_written"] > 0
    check = pool.request(target(f"steps/{steps - 1}/force-check"))
    assert check.status == 200 and 0 < json.loads(check.body)["median_error"] < 1e-3
    driftwell("export", "--from", pool.dir, "--step", steps - 1, "--out", tmp_path / "exported.hdf5")
    assert evolve(driftwell, tmp_path / "exported.hdf5", 1)[-1]["digest"] == expected[steps]["digest"]


def test_submit(driftwell, tmp_path):
    expected = evolve(driftwell, IC, 15)
    with Consortium(tmp_path, ["a", "b"]) as labs:
        labs.start("a", labs.invite("north"), "--found")
        labs.start("b", labs.invite("south"))
        labs.wait_for_members("a", "b")
        labs.operate("submit", "--ic", IC, "--substeps", 5, "--steps", 3)
        status = wait_until(lambda: (status := labs.status()).get("step") == 3 and status, "the last step")
        assert (status["time"], status["digest"]) == (expected[15]["time"], expected[15]["digest"])


def test_the_guides_formula_gives_the_time_of_a_step(start_pool):
    pool = start_pool("--ic", "plummer:n=100", "--substeps", 2, "--steps", 3, "--stay")
    status = wait_until(lambda: (now := pool.status() or {}).get("step") == 3 and now, "the last step")
    guide = (Path(__file__).parents[2] / "docs/reference/api.md").read_text()
    formula = re.search(r"a step's time is (.*?)\. ", guide)[1].replace("`", "").replace("×", "*")
    assert eval(formula, {**status["run"], "step": 3}) == pytest.approx(status["time"])
