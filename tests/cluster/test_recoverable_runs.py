"""A replaced run can be brought back until the operator deletes it, and holds no step that it does not need."""

import json

import pytest

from support.program import driftwell, wait_until
from support.runs import Runs
from support.signing import signed_request

IC = "plummer:n=100"


@pytest.fixture
def runs(start_pool, tmp_path):
    """A pool with the finished run "old", which no model can make again."""
    driftwell("evolve", "--ic", IC, "--steps", 1, "--out", tmp_path / "ic.hdf5")
    started = Runs(start_pool("--ic", tmp_path / "ic.hdf5", "--name", "old", "--steps", 4, "--stay"))
    started.wait_for("old")
    return started


def recoverable(runs):
    return [run["name"] for run in json.loads(runs.operate("runs", "--json").stdout).get("recoverable", [])]


@pytest.mark.parametrize("case", ["restart", "delete and restart", "restart first"])
def test_it_outlasts_a_restart_and_the_deletion_of_its_replacement(case, runs, start_pool, reference, tmp_path):
    def restart():
        assert runs.pool.stop() == 0
        return Runs(start_pool("--stay"))

    old = runs.listed()["old"]["id"]
    runs.operate("submit", "--replace", "--name", "new", "--ic", IC, "--steps", 0)
    runs.wait_for("new")
    if case == "restart first":
        runs = restart()
    runs.operate("resume", "--run", "new", "--steps", 2)
    wait_until(lambda: "old" not in runs.listed(), "the replacement")
    if case == "delete and restart":
        runs.operate("submit", "--name", "other", "--ic", IC, "--steps", 1)
        runs.wait_for("other")
        assert old in runs.operate("delete", "new").stderr
    if case != "restart first":
        runs = restart()
    assert recoverable(runs) == ["old"]
    runs.operate("resume", "--run", old, "--steps", 6)
    wait_until(lambda: runs.listed()["old"]["step"] == 6, "the old run to go on")
    assert runs.export(tmp_path / "out.hdf5", "--run", "old") == reference(tmp_path / "ic.hdf5", 6)[6]


def test_a_folder_with_no_other_run_brings_it_back(runs, start_pool, reference, tmp_path):
    old = runs.listed()["old"]["id"]
    runs.operate("submit", "--replace", "--name", "new", "--ic", IC, "--steps", 2)
    wait_until(lambda: recoverable(runs) == ["old"], "the replacement")
    runs.operate("delete", "new")
    runs.pool.stop()
    assert f"`--run {old}` brings back" in driftwell("run", "--dir", runs.pool.dir, "--stay", check=False).stderr
    driftwell("run", "--dir", runs.pool.dir, "--run", old, "--steps", 6, "--threads", 1)
    assert runs.export(tmp_path / "out.hdf5") == reference(tmp_path / "ic.hdf5", 6)[6]


def test_a_revocation_holds_no_step_of_an_ancestor_that_shares_none(runs):
    def runs_with_holds():
        url = runs.pool.servers[0].url + "/v1/admin/config?current=1"
        answer = wait_until(lambda: (got := signed_request(runs.pool.dir, url)).status == 200 and got, "a leader")
        config = json.loads(answer.body)
        empty = {slots["run"] for slots in config["retention"].get("slots", []) if slots.get("end") == "0"}
        listed = {hold["run"] for hold in config["retention"].get("holds", [])}
        return {f"{int(run):016x}" for run in {run["id"] for run in config["runs"]} - empty | listed}

    old = runs.listed()["old"]["id"]
    runs.operate("submit", "--name", "branch", "--branch", 0, "--dt", 0.001, "--steps", 2)
    runs.wait_for("branch")
    runs.operate("delete", "old")
    wait_until(lambda: old not in runs_with_holds(), "the steps of the old run to go")
    runs.operate("submit", "--name", "new", "--replace", "--ic", IC, "--steps", 2)
    wait_until(lambda: recoverable(runs) == ["branch"], "the replacement")
    runs.operate("revoke", "server", "stranger")
    assert old not in runs_with_holds()


def test_a_stopped_folder_brings_no_run_back_over_a_third_runs_name(runs):
    old = runs.listed()["old"]["id"]
    runs.operate("submit", "--replace", "--name", "new", "--ic", IC, "--steps", 2)
    wait_until(lambda: "old" not in runs.listed(), "the replacement")
    runs.operate("submit", "--name", "old", "--ic", IC, "--steps", 1)
    runs.wait_for("old")
    assert runs.pool.stop() == 0
    done = driftwell("run", "--dir", runs.pool.dir, "--threads", 1, "--run", old, "--steps", 5, check=False)
    assert done.returncode == 2 and "would take that name over" in done.stderr


def test_a_replacement_that_has_not_taken_place_deletes_no_older_run(runs):
    runs.operate("submit", "--replace", "--name", "second", "--ic", IC, "--steps", 2)
    wait_until(lambda: recoverable(runs) == ["old"], "the replacement")
    runs.operate("submit", "--replace", "--name", "third", "--ic", IC, "--steps", 0)
    assert recoverable(runs) == ["old"]

    runs.operate("resume", "--run", "third", "--steps", 2)
    wait_until(lambda: "second" in recoverable(runs), "the second replacement")
    runs.wait_for("third")
    runs.operate("submit", "--replace", "--name", "fourth", "--ic", IC, "--steps", 2)
    wait_until(lambda: recoverable(runs) == ["third"], "the older runs to go")
