"""Runs with a share of the pool advance beside the run that has the pool."""

from support.program import wait_until
from support.runs import Runs

FIRST = "plummer:n=600,seed=1"
SECOND = "plummer:n=400,seed=2"


def test_runs_start_fail_and_end_without_a_new_epoch(start_pool, reference, tmp_path):
    runs = Runs(start_pool("--ic", FIRST, "--name", "first", "--threads", 2, "--stay"))
    submitted = runs.operate("submit", "--ic", SECOND, "--name", "second", "--steps", 20, "--share", 0.3)
    assert "waits" not in submitted.stderr
    runs.operate("submit", "--branch", 0, "--run", "first", "--name", "twin", "--steps", 20, "--share", 0.3)
    assert [runs.wait_for(name)["share"] for name in ("second", "twin")] == [0.3, 0.3]
    assert "run second is resumed" in runs.operate("resume", "--run", "second", "--steps", 30).stderr
    wait_until(lambda: runs.listed()["second"]["step"] == 30, "the second run to go on")
    runs.operate("submit", "--ic", "merger:n=500", "--name", "typo", "--external", "nfw:mass=8e12,scale=16",
                 "--share", 0.1)
    runs.wait_for("typo", "failed")

    first = runs.listed()["first"]
    assert (first["stage"], first["share"]) == ("advancing", None)
    assert runs.digests("second") == reference(SECOND, 30)
    assert runs.digests("twin") == reference(FIRST, 20)
    assert runs.export(tmp_path / "a.hdf5", "--run", "second") == reference(SECOND, 30)[30]
    runs.operate("pause")
    digests = runs.digests("first")[:50]
    assert digests == reference(FIRST, len(digests) - 1)
    logs = "".join(log.read_text() for log in runs.pool.dir.rglob("*.log"))
    assert "as a side run" in logs and "there is a new run" not in logs and "servers come or go" not in logs


def test_shared_runs_outlast_a_lost_server_and_a_restart_of_the_pool(start_pool, reference):
    runs = Runs(start_pool("--ic", FIRST, "--name", "first", "--steps", 2, "--servers", 4, "--stay"))
    for name, ic in ("one", FIRST), ("other", SECOND):
        runs.operate("submit", "--ic", ic, "--name", name, "--share", 0.5)

    def advance():
        for name in "one", "other":
            goal = (runs.listed()[name]["step"] or 0) + 10
            wait_until(lambda: (runs.listed()[name]["step"] or 0) >= goal, f"{name} to advance")

    advance()
    runs.pool.servers[0].kill()
    advance()
    assert runs.pool.stop() == 0
    runs = Runs(start_pool("--stay"))
    advance()
    assert "choose one with --run" in runs.operate("pause", check=False).stderr
    for name in "one", "other":
        runs.operate("pause", "--run", name)
    for name, ic in ("one", FIRST), ("other", SECOND):
        newest = runs.get(name, "steps/newest")
        assert newest["digest"] == reference(ic, newest["step"])[-1]


def test_a_share_is_a_fraction(driftwell):
    for share in 0, 1.5, "nan":
        refused = driftwell("submit", "--pool", "nowhere", "--ic", FIRST, "--share", share, check=False)
        assert refused.returncode == 2 and "--share" in refused.stderr
