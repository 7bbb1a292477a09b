"""A schedule that `driftwell run` or a branch changes applies from then on, and leaves the past as it was."""

import pytest

from support.program import driftwell, wait_until
from support.runs import Runs

IC = "plummer:n=100"


def snapshots_of(runs, name):
    listing = wait_until(lambda: not (found := runs.get(name, "snapshots"))["pending"] and found, "the snapshots")
    return sorted({int(file["name"].partition(".")[0].removeprefix("snapshot_")) for file in listing["files"]})


def test_a_revocation_keeps_no_past_step_by_the_new_schedule(start_pool):
    assert start_pool("--ic", IC, "--name", "a", "--steps", 20, "--keep-every", 10).wait() == 0
    runs = Runs(start_pool("--steps", 30, "--keep-every", 7, "--stay"))
    runs.wait_for("a")
    runs.operate("revoke", "server", "stranger")
    assert [kept["step"] for kept in runs.get("a", "steps")["kept"] if kept["scheduled"]] == [0, 10, 20, 21, 28]


def test_snapshots_with_a_finer_period_after_those_of_another_run(start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 11, "--snapshot-every", 7, "--stay"))
    runs.wait_for("a")
    snapshots_of(runs, "a")
    runs.operate("submit", "--name", "b", "--ic", IC, "--steps", 2, "--snapshot-every", 2)
    runs.wait_for("b")
    snapshots_of(runs, "b")
    assert runs.pool.stop() == 0
    driftwell("run", "--dir", runs.pool.dir, "--run", "a", "--steps", 20, "--snapshot-every", 4, "--threads", 1)


def test_a_new_period_leaves_the_first_snapshot_of_a_branch_listed(start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 4, "--stay"))
    runs.wait_for("a")
    runs.operate("submit", "--branch", 4, "--name", "b", "--steps", 6, "--snapshot-every", 2)
    runs.wait_for("b")
    assert snapshots_of(runs, "b") == [4, 6]
    assert runs.pool.stop() == 0
    runs = Runs(start_pool("--run", "b", "--steps", 9, "--snapshot-every", 3, "--stay"))
    runs.wait_for("b")
    assert snapshots_of(runs, "b") == [4, 6, 9]


def test_snapshots_that_are_turned_off_and_on_again(start_pool):
    assert start_pool("--ic", IC, "--name", "a", "--steps", 10, "--snapshot-every", 5).wait() == 0
    runs = Runs(start_pool("--steps", 14, "--snapshot-every", 0, "--stay"))
    runs.wait_for("a")
    runs.operate("submit", "--name", "b", "--ic", IC, "--steps", 2, "--snapshot-every", 2)
    runs.wait_for("b")
    snapshots_of(runs, "b")
    assert runs.pool.stop() == 0
    driftwell("run", "--dir", runs.pool.dir, "--run", "a", "--steps", 20, "--snapshot-every", 4, "--threads", 1)


@pytest.mark.parametrize("changes_period", [False, True])
def test_a_deleted_parents_last_shared_snapshot_is_written_again(changes_period, start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 11, "--snapshot-every", 5, "--stay"))
    runs.wait_for("a")
    runs.operate("submit", "--branch", 11, "--name", "b", "--steps", 12, "--snapshot-every", 4)
    runs.wait_for("b")
    wait_until(lambda: snapshots_of(runs, "b") == [0, 5, 10, 12], "the snapshots")
    if changes_period:
        assert runs.pool.stop() == 0
        runs = Runs(start_pool("--run", "a", "--steps", 12, "--snapshot-every", 3, "--stay"))
        runs.wait_for("a")
    runs.operate("delete", "a")
    files = list(runs.pool.dir.rglob("snapshot_000010.*.hdf5"))
    assert files
    for file in files:
        file.write_bytes(file.read_bytes()[:1000])
    wait_until(lambda: snapshots_of(runs, "b") == [0, 5, 10, 12], "the snapshot to be written again", 90)


@pytest.mark.parametrize("grid_of_parent", [[], ["--new-grid"]], ids=["copied", "rounded"])
def test_so_is_a_branchs_own_of_the_step_at_which_its_deleted_parent_began(grid_of_parent, start_pool):
    """The branch has a new grid, so it has no copy of the parent's step."""
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 10, "--snapshot-every", 5, "--stay"))
    runs.wait_for("a")
    dt = runs.get("a", "status")["run"]["dt"]  # Left as the default, it would pause the run as too coarse.
    runs.operate("submit", "--branch", 10, "--name", "b", "--steps", 11, "--softening", 0.02, "--dt", dt,
                 *grid_of_parent)
    runs.wait_for("b")
    runs.operate("submit", "--branch", 10, "--run", "b", "--name", "c", "--steps", 12, "--snapshot-every", 2,
                 "--new-grid", "--accuracy", 1e-4)
    runs.wait_for("c")
    wait_until(lambda: snapshots_of(runs, "c") == [0, 5, 10, 12], "the snapshots")
    runs.operate("delete", "b")
    for file in runs.pool.dir.rglob("snapshot_000010.*.hdf5"):
        file.write_bytes(file.read_bytes()[:1000])
    wait_until(lambda: snapshots_of(runs, "c") == [0, 5, 10, 12], "the snapshot to be written again", 90)


@pytest.mark.parametrize("every, later", [(3, [12]), (0, [])])
def test_a_run_that_is_brought_back_has_the_kept_steps_of_all_its_schedules(every, later, start_pool, reference, tmp_path):
    assert start_pool("--ic", IC, "--name", "a", "--steps", 10, "--keep-every", 2).wait() == 0
    runs = Runs(start_pool("--steps", 14, "--keep-every", every, "--stay"))
    old = runs.wait_for("a")["id"]
    runs.operate("submit", "--replace", "--name", "new", "--ic", IC, "--steps", 2)
    wait_until(lambda: "a" not in runs.listed(), "the replacement")
    runs.wait_for("new")
    runs.operate("resume", "--run", old, "--steps", 14)
    runs.get("a", "status?current=1")
    assert [kept["step"] for kept in runs.get("a", "steps")["kept"] if kept["scheduled"]] == [0, 2, 4, 6, 8, 10, *later]
    runs.get("a", "steps/6")
    assert runs.export(tmp_path / "out.hdf5", "--run", "a", "--step", 6) == reference(IC, 6)[6]


@pytest.mark.parametrize("first_steps, steps", [(40, 300), (100, 101)], ids=["after the change", "before it"])
def test_an_alert_says_that_the_steps_of_an_earlier_schedule_are_thinned(first_steps, steps, start_pool):
    assert start_pool("--ic", "plummer:n=1000", "--steps", first_steps, "--keep-every", 2, "--keep-bytes", "2MB").wait() == 0
    runs = Runs(start_pool("--steps", steps, "--keep-every", 20, "--stay"))
    runs.wait_for("run-1")
    wait_until(lambda: any("thinned" in alert for alert in runs.get("", "status")["alerts"]), "an alert", 30)
