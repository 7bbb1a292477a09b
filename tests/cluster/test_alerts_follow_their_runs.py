"""The alert about thinned steps lasts as long as any run has them, and a submitter's wishes raise none."""

from support.program import driftwell, wait_until
from support.runs import Runs

THINNED = "--ic", "plummer:n=100", "--steps", 100, "--keep-every", 2, "--keep-bytes", "100kB"


def thinning_alerts(runs, run):
    return [alert for alert in runs.get(run, "status")["alerts"] if "thinned" in alert]


def test_a_branch_has_the_alert_of_its_deleted_parent(start_pool):
    runs = Runs(start_pool(*THINNED, "--name", "parent", "--stay"))
    runs.wait_for("parent")
    assert len(thinning_alerts(runs, "parent")) == 1
    runs.operate("submit", "--branch", 96, "--name", "child", "--steps", 98)
    runs.wait_for("child")
    runs.operate("delete", "parent")
    wait_until(lambda: any("child before step 96" in alert for alert in thinning_alerts(runs, "child")), "the alert")


def test_a_submitters_thinned_run_has_its_alert_to_itself(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", "plummer:n=100", "--name", "main", "--steps", 1, "--stay"))
    runs.wait_for("main")
    runs.operate("token", "ada", "--submitter", "--out", tmp_path / "ada")
    driftwell("submit", "--pool", runs.pool.servers[0].url, *THINNED, "--name", "movie",
              env={"DRIFTWELL_KEY": str(tmp_path / "ada.key")})
    runs.wait_for("movie")
    assert thinning_alerts(runs, "movie")
    assert runs.get("main", "status")["alerts"] == []
