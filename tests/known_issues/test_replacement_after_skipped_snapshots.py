"""Snapshots that are skipped while a replacement waits for them are not given up in silence."""

import time

from support.file_faults import with_file_faults
from support.known_issue import known_issue
from support.program import wait_until
from support.runs import Runs


def test_the_old_run_or_its_alert_stays(start_pool, tmp_path):
    hung = with_file_faults(tmp_path, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=tmp_path / "released")
    pool = start_pool("--ic", "plummer:n=2000", "--name", "a", "--steps", 1, "--snapshot-every", 1, "--stay", env=hung)
    pool.wait_for_step(1)
    runs = Runs(pool)
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "b", "--steps", 2, "--replace")
    runs.wait_for("b")
    (pool.dir / "snapshots").rename(tmp_path / "away")
    (pool.dir / "snapshots").touch()  # Nothing can be written below a file.
    (tmp_path / "released").touch()
    wait_until(lambda: any("step 1 of run a is skipped" in log.read_text() for log in pool.dir.glob("logs/*.log")),
               "the last snapshot to be skipped")
    time.sleep(5)
    has_stayed, alerts = "a" in runs.listed(), runs.get("b", "status")["alerts"]
    with known_issue("replacement-ignores-skipped-snapshots", always=False):
        assert has_stayed or any("skipped" in alert for alert in alerts)
