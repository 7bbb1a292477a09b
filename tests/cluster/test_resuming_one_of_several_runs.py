"""`run --dir` in a folder with several runs."""

import time

from support.program import driftwell, evolve_digests, wait_until
from support.runs import Runs

IC = "plummer:n=50"


def test_a_last_step_before_the_first_of_a_waiting_branch_is_refused(start_pool):
    pool = start_pool("--ic", IC, "--stay", "--name", "parent", "--keep-every", 10)
    runs = Runs(pool)
    pool.wait_for_step(12)
    runs.operate("submit", "--branch", 10, "--name", "branch")
    runs.operate("stop", "--run", "branch")
    runs.operate("pause")
    pool.stop()
    refused = driftwell("run", "--dir", pool.dir, "--run", "branch", "--steps", 5, check=False, timeout_s=60)
    assert refused.returncode == 2 and "in the past" in refused.stderr


def test_stay_starts_a_pool_with_two_paused_runs_and_resumes_neither(start_pool):
    runs = Runs(start_pool("--ic", IC, "--stay", "--name", "first"))
    runs.pool.wait_for_step(1)
    runs.operate("pause")
    runs.operate("submit", "--ic", IC, "--name", "second")
    runs.wait_for("second", "advancing")
    runs.operate("pause")
    runs.pool.stop()
    runs = Runs(start_pool("--stay"))
    for name in "first", "second":
        runs.wait_for(name, "paused")


def test_a_run_that_is_brought_back_at_its_last_step_has_its_steps_when_the_command_ends(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", IC, "--name", "old", "--steps", 100, "--keep-every", 50, "--stay"))
    old = runs.wait_for("old")["id"]
    runs.operate("submit", "--replace", "--name", "new", "--ic", IC, "--steps", 3)
    runs.wait_for("new")
    wait_until(lambda: list(runs.listed()) == ["new"], "the old run to go")
    runs.operate("delete", "new")
    time.sleep(3)  # For the servers to delete the old run's steps.
    runs.pool.stop()
    driftwell("run", "--dir", runs.pool.dir, "--run", old, "--steps", 100, "--threads", 1)
    for step in 50, 100:
        assert runs.export(tmp_path / f"{step}.hdf5", "--step", step) == evolve_digests(IC, step)[-1]


def test_a_branch_that_is_brought_back_has_the_steps_of_its_deleted_parent_too(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", "plummer:n=5000", "--name", "parent", "--steps", 50, "--keep-every", 25, "--stay"))
    runs.wait_for("parent")
    runs.operate("submit", "--branch", 50, "--name", "old", "--steps", 52)
    old = runs.wait_for("old")["id"]
    runs.operate("delete", "parent")
    runs.operate("submit", "--replace", "--name", "new", "--ic", IC, "--steps", 3)
    runs.wait_for("new")
    wait_until(lambda: list(runs.listed()) == ["new"], "the old run to go")
    runs.operate("delete", "new")
    time.sleep(3)  # For the servers to delete the old runs' steps.
    runs.pool.stop()
    driftwell("run", "--dir", runs.pool.dir, "--run", old, "--steps", 52, "--threads", 1)
    for step in 0, 25, 50, 52:
        runs.read("export", "--out", tmp_path / f"{step}.hdf5", "--step", step)
