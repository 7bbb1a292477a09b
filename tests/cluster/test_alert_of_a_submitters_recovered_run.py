"""A submitter's runs raise no alert for others."""

import time

from support.program import driftwell
from support.runs import Runs


def test_a_submitter_brings_back_its_replaced_run_without_an_alert(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", "plummer:n=1000", "--name", "live", "--stay"))
    runs.operate("token", "ada", "--submitter", "--out", tmp_path / "ada")

    def ada(*arguments):
        driftwell(*arguments, "--pool", runs.pool.servers[-1].url, env={"DRIFTWELL_KEY": str(tmp_path / "ada.key")})

    ada("submit", "--name", "old", "--ic", "plummer:n=1000", "--steps", 110, "--keep-every", 20)
    old = runs.wait_for("old")["id"]
    ada("submit", "--name", "new", "--ic", "plummer:n=1000", "--steps", 5, "--replace", "--run", "old")
    time.sleep(100)  # The pool lets the old run's steps go.
    ada("resume", "--run", old)
    alerts = set()
    for _ in range(125):
        alerts.update(alert for alert in runs.get("live", "status")["alerts"] if "run old" in alert)
        time.sleep(0.2)
    assert not alerts
