"""`submit --replace` and `submit --branch` delete only what they say, and only once the new run has started."""

import json
import re

import pytest

from support.program import driftwell, wait_until
from support.runs import Runs
from support.stored_steps import (exported_digest, get_json, pool_of, scheduled_steps, status_of, survives_loss_of_any,
                                  wait_for_step)

IC = "merger:n=4000,seed=22"


def test_a_replacement_that_cannot_start_leaves_the_old_run_whole(tmp_path, reference):
    digests = reference(IC, 12)
    with pool_of(tmp_path, "abc", "--memory", "1GiB") as labs:
        labs.operate("submit", "--ic", IC, "--name", "old", "--steps", 12, "--keep-every", 5)
        wait_for_step(labs, 12)
        replaced = labs.operate("submit", "--ic", "merger:n=3e7", "--name", "slip", "--replace")
        wait_until(lambda: "memory" in status_of(labs)["waiting"], "the new run to wait for memory")
        for _ in "before", "after":
            assert [exported_digest(labs.pool, step) for step in (0, 5, 10, 12)] == [*digests[::5], digests[12]]
            for server in labs.servers.values():
                server.kill()
            for server in labs.servers.values():
                server.start()
            labs.wait_for_members(*"abc")
        assert "old" in replaced.stderr and "3 kept steps" in replaced.stderr, "it must say what it will delete"


def test_a_branch_inherits_the_settings_the_numbering_and_the_earlier_kept_steps(tmp_path, reference):
    digests = reference(IC, 40)
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 32, "--copies", 3, "--keep-every", 5, "--snapshot-every", 10)
        wait_for_step(labs, 32)
        labs.operate("submit", "--branch", 15, "--replace", "--name", "branch", "--steps", 38)
        status = wait_for_step(labs, 38, "branch")
        assert status["digest"] == digests[38]

        kept = list(range(0, 38, 5))
        assert scheduled_steps(labs) == kept
        assert [exported_digest(labs.pool, step) for step in kept] == [digests[step] for step in kept]
        owed = 5, 15, 35, 38
        wait_until(lambda: survives_loss_of_any(2, list(labs.servers.values()), owed), "three copies", 60)

        def snapshots():
            return {int(re.search(r"_(\d+)\.", file["name"])[1]) for file in get_json(labs, "/v1/snapshots")["files"]}

        wait_until(lambda: snapshots() >= {0, 10, 20, 30}, "the snapshots from before and after the branch", 60)


def test_a_branch_in_place_gets_the_three_copies_that_it_asks_for(tmp_path, reference):
    digests = reference(IC, 10)
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 7, "--keep-every", 5)
        wait_for_step(labs, 7)
        done = labs.operate("submit", "--branch", 5, "--replace", "--name", "branch", "--copies", 3, "--steps", 10)
        assert "through this machine" not in done.stderr
        assert wait_for_step(labs, 10, "branch")["digest"] == digests[10]
        wait_until(lambda: survives_loss_of_any(2, list(labs.servers.values()), [5, 10]), "three copies", 60)


def test_a_pinned_step_never_turns_into_another_simulation_unannounced(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--dt", 0.001, "--steps", 22, "--keep-every", 5)
        wait_for_step(labs, 22)
        pinned = labs.request("a", "/v1/steps/20/pin?seconds=3600", b"")
        assert pinned.status == 200
        labs.operate("submit", "--branch", 10, "--replace", "--name", "branch", "--dt", 0.002, "--steps", 25)
        wait_for_step(labs, 25, "branch")

        other = labs.request("a", "/v1/steps/20")
        assert json.loads(other.body)["digest"] != json.loads(pinned.body)["digest"]
        assert other.headers["Driftwell-Run"] != pinned.headers["Driftwell-Run"]
        own = f"/v1/runs/{pinned.headers['Driftwell-Run']}/steps/20"
        wait_until(lambda: labs.request("a", own).status in (404, 410), "the replaced run's step to be refused")


@pytest.fixture
def finished(start_pool):
    """finished(name, ic, steps, *flags) starts a pool, and returns its Runs once that run has ended."""
    def start(name, ic, steps, *flags):
        runs = Runs(start_pool("--name", name, "--ic", ic, "--steps", steps, "--stay", *flags))
        runs.wait_for(name)
        return runs
    return start


def replayed(runs, name, step):
    """The progress of the step's replay, once it has ended."""
    assert runs.ask(name, f"steps/{step}/replay", "POST").status == 202
    return wait_until(lambda: (progress := runs.get(name, f"steps/{step}/replay"))["stage"] != "computing" and progress,
                      f"the replay of step {step}")


@pytest.mark.parametrize("how", ["delete", "replace"])
def test_a_branch_keeps_its_past_when_its_ancestors_go(finished, reference, tmp_path, how):
    digests = reference(IC, 40)
    runs = finished("grandparent", IC, 25, "--keep-every", 5)
    for name, parent, first, last in ("parent", "grandparent", 15, 35), ("child", "parent", 30, 40):
        runs.operate("submit", "--name", name, "--run", parent, "--branch", first, "--steps", last)
        runs.wait_for(name)
    record, history = runs.get("child", "record"), runs.get("child", "history")["commits"]

    messages = []
    for name in "parent", "grandparent":
        command = ["delete", name] if how == "delete" else ["submit", "--ic", IC, "--steps", 1, "--replace", "--run", name]
        messages.append(runs.operate(*command).stderr)
        wait_until(lambda: name not in runs.listed(), f"{name} to go")

    assert runs.get("child", "status")["kept"] == list(range(0, 41, 5))
    assert [runs.export(tmp_path / "kept.hdf5", "--run", "child", "--step", step) for step in (0, 10, 20)] == digests[:21:10]
    assert replayed(runs, "child", 12)["stage"] == "ready"
    assert runs.get("child", "record") == record and record["stretches"][0]["model"]
    assert runs.get("child", "history")["commits"] == history
    assert "up to 30 stay, as part of run child" in messages[0] and "up to 15 stay, as part of run child" in messages[1]


def test_a_replacement_that_fails_its_first_step_deletes_nothing(finished, reference, tmp_path):
    ic = "merger:n=5000,seed=1"
    runs = finished("good", ic, 30, "--keep-every", 10)
    good = runs.listed()["good"]["id"]
    typo = json.loads(runs.operate("submit", "--name", "good", "--branch", 10, "--external", "nfw:mass=8e12,scale=16",
                                   "--steps", 50, "--replace", "--json").stdout)["id"]
    wait_until(lambda: runs.get(typo, "status")["run"]["stage"] == "failed", "the replacement to fail")
    assert runs.export(tmp_path / "late.hdf5", "--run", good, "--step", 30) == reference(ic, 30)[30]
    assert any(f"driftwell delete {typo}" in alert for alert in runs.get(typo, "status")["alerts"])

    ambiguous = runs.operate("delete", "good", check=False)
    assert ambiguous.returncode == 2 and good in ambiguous.stderr and typo in ambiguous.stderr
    runs.operate("delete", typo)
    runs.operate("resume", "--run", "good", "--steps", 32)
    assert runs.wait_for("good")["digest"] == reference(ic, 32)[32]


def test_a_replacement_that_asks_for_no_step_waits_until_it_has_computed_one(finished):
    runs = finished("old", IC, 10, "--keep-every", 5)
    submitted = runs.operate("submit", "--name", "new", "--branch", 5, "--steps", 5, "--replace")
    runs.wait_for("new")
    assert runs.get("old", "steps/10")["step"] == 10
    assert "It stays for now" in submitted.stderr and "Run old will be deleted" in runs.operate("runs").stdout
    runs.operate("resume", "--run", "new", "--steps", 6)
    wait_until(lambda: list(runs.listed()) == ["new"], "the old run to go")


def test_replacements_in_a_row_need_the_room_of_two_runs(tmp_path):
    file = tmp_path / "ic.hdf5"
    driftwell("evolve", "--ic", "plummer:n=60000", "--steps", 0, "--out", file)
    with pool_of(tmp_path, "abc", "--disk", "20MB") as labs:
        for name in "first", "second", "third":
            labs.operate("submit", "--ic", file, "--name", name, "--replace", "--steps", 2, "--accuracy", 0.01,
                         "--scratch", tmp_path)
            wait_until(lambda: [(run["name"], run["step"]) for run in get_json(labs, "/v1/runs")["runs"]] == [(name, 2)],
                       "the replacement")
        assert "The replaced run second can still be brought back" in labs.operate("runs").stdout


def test_no_run_can_be_named_like_an_id(finished):
    runs = finished("first", IC, 1)
    refused = runs.operate("submit", "--ic", IC, "--steps", 1, "--name", runs.listed()["first"]["id"], check=False)
    assert refused.returncode == 2 and "ID" in refused.stderr


def test_the_steps_just_before_a_replacing_branch_can_be_replayed_from_the_branch(finished, reference):
    ic = "plummer:n=24,seed=1"
    runs = finished("long", ic, 5700, "--keep-every", 1000, "--servers", 2)
    wait_until(lambda: runs.ask("long", "steps/1999/replay").status == 410, "step 1,999 to be deleted")
    runs.operate("resume", "--steps", 6700)
    wait_until(lambda: runs.listed()["long"]["step"] == 6700, "the last step")
    assert runs.get("long", "history?from=1999")["commits"][0]["step"] == 2000, "the history should be thinned here"
    runs.operate("submit", "--name", "branch", "--branch", 2000, "--steps", 2002, "--replace")
    wait_until(lambda: list(runs.listed()) == ["branch"], "the replacement")
    progress = replayed(runs, "branch", 1999)
    assert (progress["stage"], progress["from_step"]) == ("ready", 2000)
    assert runs.get("branch", "steps/1999")["digest"] == reference(ic, 1999)[1999]


def test_a_branch_that_waits_for_its_turn_has_its_parents_steps(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=100", "--name", "main", "--steps", 25, "--keep-every", 10, "--stay"))
    runs.wait_for("main")
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "busy")
    runs.operate("submit", "--branch", 20, "--run", "main", "--name", "branch", "--steps", 22)
    assert runs.get("branch", "tracks?ids=5")["steps"] == [0, 10]
    assert runs.get("branch", "tracks?ids=5&to=5")["steps"] == [0]
    assert runs.get("branch", "record")["digests"] == runs.get("main", "record?to=19")["digests"]
    assert runs.digests("branch") == runs.digests("main")[:11], "it must end with a step that stays"
    assert {runs.ask("branch", route).status for route in ("tracks?ids=5&from=20", "record?from=20")} == {404}
    assert runs.pool.request("/v1/runs/branch/steps/latest/sums").status == 503, "a 404 would be final"
    runs.operate("stop", "--run", "busy")
    runs.wait_for("branch")
    assert runs.get("branch", "tracks?ids=5")["steps"] == [0, 10, 20, 22]
    assert len(runs.digests("branch")) == 23


def test_a_branch_of_a_branch_can_drop_hole_substeps_and_remembers_a_deleted_parent(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        def submit(name, last, *flags):
            labs.operate("submit", "--name", name, "--steps", last, "--keep-every", 1, *flags)
            return wait_for_step(labs, last, name)

        submit("a", 3, "--ic", "galaxy:n=500,black_hole_mass=0.5", "--dt", 1e-5)
        submit("b", 5, "--run", "a", "--branch", 2, "--hole-substeps", 6, "--hole-recoil", "once")
        submit("plain", 2, "--run", "b", "--branch", 1, "--hole-substeps", 1)
        submit("c", 6, "--run", "b", "--branch", 4)
        labs.operate("delete", "b")
        assert wait_for_step(labs, 6, "c")["run"]["branch_steps"] == [2, 4]


def test_a_default_step_stays_one_through_a_backward_parent(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--name", "a", "--ic", "plummer:n=500", "--steps", 3, "--keep-every", 1)
        wait_for_step(labs, 3, "a")
        labs.operate("submit", "--name", "b", "--run", "a", "--branch", 2, "--backward", "--steps", 3)
        wait_for_step(labs, 3, "b")
        labs.operate("submit", "--name", "c", "--run", "b", "--branch", 1, "--steps", 30,
                     "--external", "plummer:mass=1e5,scale=1")
        wait_until(lambda: get_json(labs, "/v1/runs/c/status")["run"]["state"] == "paused", "the pause", 60)
