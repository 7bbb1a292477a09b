"""The snapshots that a branch lists should have the particles of its own commits."""

from support.known_issue import known_issue
from support.program import wait_until
from support.runs import Runs


def test_a_branch_on_another_grid_does_not_list_its_parents_snapshot_of_the_parting_step(start_pool):
    runs = Runs(start_pool("--ic", "encounter:n=2000", "--name", "a", "--steps", 4, "--snapshot-every", 4, "--stay"))

    def files_of_step_4(run):
        return [file for file in runs.get(run, "snapshots")["files"] if file["name"].startswith("snapshot_000004.")]

    runs.wait_for("a")
    wait_until(lambda: files_of_step_4("a"), "the parent's snapshot")
    runs.operate("submit", "--branch", 4, "--name", "b", "--steps", 6, "--snapshot-every", 3,
                 "--external", "nfw:mass=80,scale=16")
    runs.wait_for("b")
    assert runs.get("b", "steps/4")["digest"] != runs.get("a", "steps/4")["digest"]
    listed = files_of_step_4("b")
    with known_issue("branch-lists-a-snapshot-of-another-grid"):
        assert not listed
