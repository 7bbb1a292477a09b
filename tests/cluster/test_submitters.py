"""Researchers with a submitter's key run their own simulations beside the operator's."""

import json
import re
import time
from contextlib import suppress

import pytest

from support.program import driftwell, json_lines, wait_until
from support.runs import Runs

LIVE = "plummer:n=600,seed=1"
SMALL = "plummer:n=400"


class Submitter:
    def __init__(self, runs, name, *limits):
        self.runs, self.name, token = runs, name, runs.pool.dir.parent / name
        runs.operate("token", name, "--submitter", "--out", token, *limits)
        self.environment = {"DRIFTWELL_KEY": f"{token}.key"}

    def __call__(self, *arguments, check=True):
        return driftwell(*arguments, "--pool", self.runs.pool.servers[-1].url, env=self.environment, check=check)

    def refusal(self, *arguments):
        refused = self(*arguments, check=False)
        assert refused.returncode == 2, refused.stderr
        return refused.stderr

    def usage(self):
        return next(entry for entry in self.runs.get(None, "status")["submitters"] if entry["name"] == self.name)


@pytest.fixture
def runs(start_pool):
    return Runs(start_pool("--ic", LIVE, "--name", "live", "--steps", 3, "--servers", 4, "--stay"))


def test_a_suite_outlasts_faults_and_never_becomes_the_default(runs, start_pool, reference):
    ada = Submitter(runs, "ada")
    added = ada("submit", "--ic", SMALL, "--vary", "seed=2..5,9", "--dt", 0.01, "--until", 0.3, "--json")
    names = [run["name"] for run in json_lines(added.stdout)]
    assert names == [f"ada-plummer-seed-{seed}" for seed in (2, 3, 4, 5, 9)]
    runs.pool.servers[1].kill()
    for name in names:
        assert runs.wait_for(name)["submitter"] == "ada"
        assert runs.digests(name) == reference(f"{SMALL},seed={name[-1]}", 30, "--dt", 0.01)
    assert runs.get(None, "status")["run"]["name"] == "live"

    assert runs.pool.stop() == 0
    runs = ada.runs = Runs(start_pool("--steps", 3, "--stay"))
    ada("resume", "--run", names[0], "--steps", 32)
    wait_until(lambda: runs.listed()[names[0]]["step"] == 32, "the run to go on")
    assert [name for name, run in runs.listed().items() if run["default"]] == ["live"]


def test_a_submitter_changes_only_its_own_runs(runs, reference, tmp_path):
    ada, bob = Submitter(runs, "ada"), Submitter(runs, "bob")
    runs.wait_for("live")
    runs.export(tmp_path / "start.hdf5", "--step", 0)
    ada("submit", "--ic", tmp_path / "start.hdf5", "--name", "upload", "--steps", 4, "--scratch", tmp_path)
    ada("submit", "--branch", 3, "--run", "live", "--name", "branch", "--steps", 4)
    assert [runs.wait_for(name)["digest"] for name in ("upload", "branch")] == [reference(LIVE, 4)[4]] * 2

    for name, owner in ("live", "the operator"), ("upload", "ada"):
        for order in (["pause", "--run"], ["stop", "--run"], ["resume", "--steps", 9, "--run"], ["delete"],
                      ["submit", "--ic", SMALL, "--replace", "--run"]):
            assert f"belongs to {owner}" in bob.refusal(*order, name)
    assert "belongs to the operator" in bob.refusal("pause")
    for order in ["remove", "server-1"], ["leave", "server-1"], ["pardon", "--all"]:
        assert "submitter's" in bob.refusal(*order)
    assert "only the pool's own key" in bob.refusal("token", "eve")
    assert {run["state"] for run in runs.listed().values()} == {"running"}

    ada("submit", "--ic", SMALL, "--steps", 2, "--name", "upload", "--replace", "--run", "upload")
    wait_until(lambda: runs.get("upload", "status")["n"] == 400, "the replacement")
    ada("delete", "upload")
    runs.operate("delete", "branch")
    assert list(runs.listed()) == ["live"]


def test_limits_on_disk_and_a_revoked_key(runs):
    ada = Submitter(runs, "ada", "--disk", "460kB")  # Each run takes 0.1 MB.
    assert "--audit-share" in ada.refusal("submit", "--ic", SMALL, "--audit-share", 1)
    assert "needs an end" in ada.refusal("submit", "--ic", SMALL, "--keep-every", 5)
    assert "limit of 0.5 MB" in ada.refusal("submit", "--ic", SMALL, "--keep-every", 1, "--steps", 50)
    assert "first 4 of 5 runs are added" in ada.refusal("submit", "--ic", SMALL, "--name", "s", "--vary", "seed=1..5")
    wait_until(lambda: all(runs.listed()[f"s-seed-{seed}"]["step"] for seed in (1, 2, 3)), "three runs to advance")
    assert "behind 3 earlier runs of ada" in runs.get("s-seed-4", "status")["waiting"]

    runs.operate("token", "ada", "--disk", "1000TB")
    ada("submit", "--ic", SMALL, "--name", "s", "--vary", "seed=5")
    assert "memory" in ada.refusal("submit", "--ic", "plummer:n=1e11", "--steps", 1)
    runs.operate("revoke", "token", "ada")
    wait_until(lambda: "has been revoked" in runs.get("s-seed-1", "status")["waiting"], "the runs to wait")
    assert "revoked" in ada.refusal("delete", "s-seed-1")
    assert runs.get(None, "status")["alerts"] == []


def test_a_replaced_run_counts_while_it_can_be_brought_back(runs):
    ada = Submitter(runs, "ada", "--disk", "1MB")
    large = "submit", "--ic", SMALL, "--keep-every", 1, "--steps", 20
    ada(*large, "--name", "first")
    runs.wait_for("first")
    ada("submit", "--ic", "plummer:n=10", "--name", "tiny", "--steps", 1, "--replace", "--run", "first")
    wait_until(lambda: "first" not in runs.listed(), "the replacement")
    assert "limit of 1.0 MB" in ada.refusal(*large, "--name", "second")


def test_cores_are_limited_and_counted(runs):
    ada, bob = Submitter(runs, "ada", "--cores", 0.02), Submitter(runs, "bob")
    began = time.monotonic()
    ada("submit", "--ic", "plummer:n=3000", "--name", "limited")
    bob("submit", "--ic", "plummer:n=3000", "--name", "free")
    wait_until(lambda: bob.usage()["core_s"] > 1 and (runs.listed()["limited"]["step"] or 0) > 8, "both to advance")
    bob("pause")
    step_s = bob.usage()["core_s"] / runs.listed()["free"]["step"]
    assert 0 < ada.usage()["core_s"] < 0.02 * (time.monotonic() - began + 1) + 10 * step_s

    assert all(lab["core_s"] > 0 and lab["disk_bytes"] > 0 for lab in runs.get(None, "status")["labs"])
    used = r'driftwell_submitter_core_seconds_total{submitter="bob"} [1-9]'
    metrics = wait_until(lambda: re.search(used, runs.pool.request("/metrics").body.decode()), "the metrics").string
    assert "driftwell_lab_core_seconds_total{lab=" in metrics


def test_bad_variations_and_ends_add_nothing(runs):
    for flags, why in [(["--vary", "seed"], "KEY=A,B,C"), (["--vary", "seed=1,1"], "twice"),
                       (["--vary", "seed=1,x"], "seed must be"), (["--vary", "sede=1,2"], "no parameter 'sede'"),
                       (["--vary", "seed=1..5000"], "at most"), (["--vary", "seed=1", "--replace"], "--replace"),
                       (["--until", -1], "never reached"), (["--until", 1, "--steps", 1], "--steps")]:
        refused = runs.operate("submit", "--ic", SMALL, *flags, check=False)
        assert refused.returncode == 2 and why in refused.stderr, refused.stderr
    assert list(runs.listed()) == ["live"]
    runs.operate("submit", "--ic", SMALL, "--name", "back", "--dt", -0.01, "--substeps", 2, "--until", -0.05)
    assert runs.wait_for("back")["step"] == 3


def test_servers_that_missed_many_runs_and_deletions_catch_up(runs, reference):
    """With so many runs, appends and journals name most of them only by their blocks."""
    ada, absent, restarted = Submitter(runs, "ada"), runs.pool.servers[1], runs.pool.servers[2]

    def submit(seeds):
        ada("submit", "--ic", "plummer:n=50", "--name", "s", "--steps", 1, "--vary", f"seed={seeds}")
        wait_until(lambda: ada.usage()["unfinished_runs"] == 0, "the suite to finish")

    def list_on(server):
        with suppress(OSError):
            return json.loads(runs.pool.request("/v1/runs?current=1", server).body).get("runs")

    submit("1..20")
    absent.kill()
    submit("21..40")
    ada("delete", *(f"s-seed-{seed}" for seed in (1, 2, 18, 22)))
    runs.operate("delete", "s-seed-3", "s-seed-15", "s-seed-30")
    expected = list(runs.listed().values())
    assert len(expected) == 34
    absent.start()
    wait_until(lambda: list_on(absent) == expected, "the absent server to catch up")
    restarted.kill()
    restarted.start()
    wait_until(lambda: list_on(restarted) == expected, "the restarted server to catch up")
    assert "journal damaged" not in runs.pool.request("/metrics", restarted).body.decode()
    assert runs.digests("s-seed-16") == reference("plummer:n=50,seed=16", 1)


def test_the_snapshots_of_a_deleted_run_still_count(runs):
    ada = Submitter(runs, "ada", "--disk", "2MB")
    order = "submit", "--ic", "plummer:n=1000", "--steps", 4, "--snapshot-every", 1
    ada(*order, "--name", "first")
    runs.wait_for("first")
    wait_until(lambda: not runs.get("first", "snapshots")["pending"], "the snapshots")
    ada("delete", "first")
    assert "take 1.1 MB" in ada.refusal(*order, "--name", "second")
    ada("submit", "--ic", "plummer:n=10", "--name", "tiny", "--steps", 1)
    runs.wait_for("tiny")  # The deleted run has then been taken off the list.
    assert "take 1.1 MB" in ada.refusal(*order, "--name", "second")


@pytest.mark.parametrize("model, steps", [("plummer:n=10", 4), ("galaxy:n=300", 4), ("plummer:n=10", 0)])
def test_the_snapshots_of_a_small_run_count_for_all_that_their_files_take(runs, model, steps):
    ada = Submitter(runs, "ada")
    ada("submit", "--ic", model, "--name", "small", "--steps", steps, "--snapshot-every", 1)
    runs.wait_for("small")
    wait_until(lambda: not runs.get("small", "snapshots")["pending"], "the snapshots")
    sizes = {path.name: path.stat().st_size for path in runs.pool.dir.glob("snapshots/*/snapshot_*.hdf5")}
    assert len(sizes) > steps
    assert ada.usage()["disk_bytes"] >= 2 * sum(sizes.values())


def test_snapshots_count_no_headers_for_types_that_the_model_lacks(runs):
    ada = Submitter(runs, "ada", "--disk", "1MB")
    order = "submit", "--steps", 4, "--snapshot-every", 1, "--ic"
    assert "limit of 1.0 MB" in ada.refusal(*order, "galaxy:n=300")
    ada(*order, "plummer:n=300")


def test_the_steps_that_only_a_submitters_branch_keeps_count(runs):
    ada = Submitter(runs, "ada", "--disk", "1MB")
    runs.operate("submit", "--ic", "plummer:n=1000", "--name", "parent", "--steps", 20, "--keep-every", 1)
    runs.wait_for("parent")
    ada("submit", "--run", "parent", "--branch", 20, "--name", "branch", "--steps", 21)
    runs.wait_for("branch")
    runs.operate("delete", "parent")
    assert "limit of 1.0 MB" in ada.refusal("submit", "--ic", "plummer:n=10", "--steps", 1)
