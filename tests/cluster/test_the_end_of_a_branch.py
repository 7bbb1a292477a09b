"""A branch inherits its parent's end as the user gave it, and a settings file means what its flags mean."""

import pytest

from support.runs import Runs

RUN = "--ic", "plummer:n=200", "--dt", 2e-4, "--keep-every", 5


def end_of_branch(runs, name, parent, step, *flags):
    runs.operate("submit", "--name", name, "--run", parent, "--branch", step, *flags)
    runs.wait_for(name)
    status = runs.get(name, "status")
    return status["step"], pytest.approx(status["time"])


def test_a_branch_with_another_time_step_ends_at_its_parents_time_or_step(start_pool):
    runs = Runs(start_pool(*RUN, "--name", "timed", "--until", 0.002, "--stay"))
    runs.wait_for("timed")
    assert end_of_branch(runs, "finer", "timed", 5, "--dt", 5e-5) == (25, 0.002)
    assert end_of_branch(runs, "coarser", "finer", 15, "--dt", 1e-4, "--new-grid") == (20, 0.002)
    assert end_of_branch(runs, "substeps", "timed", 0, "--substeps", 2) == (5, 0.002)
    assert end_of_branch(runs, "backward", "timed", 5, "--backward") == (10, 0)
    assert end_of_branch(runs, "counted", "timed", 0, "--steps", 10) == (10, 0.002)
    assert end_of_branch(runs, "of-counted", "counted", 5, "--dt", 1e-4) == (10, 0.0015)

    runs.operate("resume", "--run", "timed", "--steps", 15)
    assert end_of_branch(runs, "of-resumed", "timed", 5, "--dt", 1e-4) == (15, 0.002)

    runs.operate("submit", *RUN, "--name", "submitted", "--until", 0.002)
    runs.wait_for("submitted")
    assert end_of_branch(runs, "of-submitted", "submitted", 5, "--dt", 1e-4) == (15, 0.002)


def test_an_empty_list_in_the_settings_means_none(start_pool, tmp_path):
    runs = Runs(start_pool(*RUN, "--name", "held", "--steps", 5, "--external", "plummer:mass=1,scale=2", "--stay"))
    runs.wait_for("held")
    (tmp_path / "run.toml").write_text('name = "free"\nbranch = 5\nsteps = 6\nexternal = []\nvary = []\n')
    runs.operate("submit", tmp_path / "run.toml")
    assert runs.wait_for("free")["external"] == []

    (tmp_path / "run.toml").write_text('ic = "plummer:n=200"\nuntil = ""\n')
    done = runs.operate("submit", tmp_path / "run.toml", check=False)
    assert done.returncode == 2 and "needs a number" in done.stderr
