"""No change but a forced deletion drops a snapshot that is owed, and a snapshot has the owner of its step."""

import subprocess

import pytest

from support.file_faults import with_file_faults
from support.program import BINARY, TIMEOUT_S, wait_until
from support.runs import Runs

IC = "plummer:n=100"


def folder_of(runs, name):
    return runs.pool.dir / "snapshots" / f"run-{runs.wait_for(name)['id']}"


def steps_of(names):
    return sorted({int(name.partition(".")[0].removeprefix("snapshot_")) for name in names})


def steps_in(folder):
    return steps_of(path.name for path in folder.glob("snapshot_*.hdf5"))


def listing_of(runs, name):
    return wait_until(lambda: not (found := runs.get(name, "snapshots"))["pending"] and found, "the snapshots")


def replace(runs, name):
    runs.operate("submit", "--replace", "--run", name, "--name", "new", "--ic", IC, "--steps", 2)
    runs.wait_for("new")


@pytest.mark.parametrize("change", ["delete", "replace"])
def test_the_last_branch_of_a_deleted_run_waits_for_the_snapshots_that_it_shares(change, start_pool, tmp_path):
    released = tmp_path / "released"
    hung = with_file_faults(tmp_path, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=released)
    runs = Runs(start_pool("--ic", IC, "--name", "parent", "--steps", 5, "--snapshot-every", 2, "--stay", env=hung))
    folder = folder_of(runs, "parent")
    for name in "sibling", "branch":
        runs.operate("submit", "--branch", 5, "--run", "parent", "--name", name, "--steps", 6, "--snapshot-every", 0)
        runs.wait_for(name)
    runs.operate("delete", "--force", "parent")
    runs.operate("delete", "sibling")  # The other branch still keeps those snapshots due.

    if change == "delete":
        with subprocess.Popen([BINARY, "delete", "--pool", runs.pool.dir, "branch"], stderr=subprocess.PIPE,
                              text=True) as deletion:
            has_waited = any("waits for them" in line for line in deletion.stderr)
            released.touch()
            assert has_waited and deletion.wait(TIMEOUT_S) == 0
    else:
        replace(runs, "branch")
        has_stayed = "branch" in runs.listed()
        released.touch()
        assert has_stayed
    wait_until(lambda: "branch" not in runs.listed(), "the branch to go")
    assert steps_in(folder) == [0, 2, 4]


@pytest.mark.parametrize("change", ["delete", "replace"])
@pytest.mark.parametrize("loser", ["the run", "its deleted parent"])
def test_a_loss_that_the_leader_has_not_noticed_is_mended_first(change, loser, start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 5, "--snapshot-every", 2, "--stay"))
    folder, name = folder_of(runs, "a"), "a"
    listing_of(runs, "a")
    if loser == "its deleted parent":
        runs.operate("submit", "--branch", 5, "--name", name := "b", "--steps", 6, "--snapshot-every", 0)
        runs.wait_for("b")
        runs.operate("delete", "a")
    for path in list(folder.glob("*snapshot_000002.*")):
        path.unlink()
    runs.operate("delete", name) if change == "delete" else replace(runs, name)
    wait_until(lambda: name not in runs.listed(), "the run to go")
    assert steps_in(folder) == [0, 2, 4]


def test_a_snapshot_that_was_taken_away_is_not_lost(start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 5, "--snapshot-every", 2, "--stay"))
    folder = folder_of(runs, "a")
    listing_of(runs, "a")
    runs.operate("submit", "--branch", 5, "--name", "b", "--steps", 6, "--snapshot-every", 0)
    runs.wait_for("b")
    for path in list(folder.glob("snapshot_000002.*.hdf5")):
        path.unlink()
    assert "snapshot" not in runs.operate("revoke", "server", "stranger").stdout
    assert runs.get("a", "status?current=1")["alerts"] == []
    for name in "ab":
        listing = runs.get(name, "snapshots")
        assert (listing["missing_steps"], listing["lost_steps"]) == ([2], [])
        runs.operate("delete", name)
    assert steps_in(folder) == [0, 4]


@pytest.mark.parametrize("physics", [[], ["--softening", 0.02], ["--external", "nfw:mass=80,scale=16"]])
def test_a_branch_lists_no_snapshot_of_its_first_step_but_its_own(physics, start_pool):
    runs = Runs(start_pool("--ic", "encounter:n=200", "--name", "a", "--steps", 4, "--snapshot-every", 2, "--stay"))
    runs.wait_for("a")
    runs.operate("submit", "--branch", 4, "--name", "b", "--steps", 4, "--snapshot-every", 3, *physics)
    runs.wait_for("b")
    of_parent = [file["name"] for file in listing_of(runs, "a")["files"]]
    listing = listing_of(runs, "b")
    assert steps_of(of_parent) == [0, 2, 4]
    assert (steps_of(file["name"] for file in listing["files"]), listing["missing_steps"]) == ([0, 2], [])
    assert runs.ask("b", f"snapshots/{max(of_parent)}").status == 404
