"""Snapshots that are skipped while a command waits for them are not given up in silence."""

import signal
import subprocess
import time

from support.file_faults import with_file_faults
from support.program import BINARY, TIMEOUT_S, wait_until
from support.runs import Runs

WITH_SNAPSHOTS = "--ic", "plummer:n=2000", "--steps", 1, "--snapshot-every", 1


def start_with_hung_snapshots(start_pool, folder):
    hung = with_file_faults(folder, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=folder / "released")
    pool = start_pool(*WITH_SNAPSHOTS, "--name", "a", "--stay", env=hung)
    pool.wait_for_step(1)
    return Runs(pool)


def let_them_be_skipped(pool, folder):
    (pool.dir / "snapshots").rename(folder / "away")
    (pool.dir / "snapshots").touch()  # Nothing can be written below a file.
    (folder / "released").touch()
    wait_until(lambda: any("step 1 of run a is skipped" in log.read_text() for log in pool.dir.glob("logs/*.log")),
               "the last snapshot to be skipped")
    time.sleep(5)


def test_the_old_run_stays_until_it_is_deleted(start_pool, tmp_path):
    runs = start_with_hung_snapshots(start_pool, tmp_path)
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "b", "--steps", 2, "--replace")
    runs.wait_for("b")
    let_them_be_skipped(runs.pool, tmp_path)
    old = runs.listed()["a"]["id"]
    assert any("skipped" in alert and f"delete {old}" in alert for alert in runs.get("b", "status")["alerts"])
    runs.operate("delete", old)
    assert list(runs.listed()) == ["b"]


def test_a_deletion_of_two_runs_notices_what_the_second_skips_meanwhile(start_pool, tmp_path):
    runs = start_with_hung_snapshots(start_pool, tmp_path)
    runs.operate("submit", *WITH_SNAPSHOTS, "--name", "b")
    runs.wait_for("b")
    (runs.pool.dir / "snapshots" / f"run-{runs.listed()['b']['id']}").touch()
    with subprocess.Popen([BINARY, "delete", "--pool", runs.pool.dir, "a", "b"], stderr=subprocess.PIPE,
                          text=True) as deletion:
        try:
            assert any("waits for them" in line for line in deletion.stderr)
            deletion.send_signal(signal.SIGSTOP)
            (tmp_path / "released").touch()
            wait_until(lambda: not runs.get("b", "snapshots")["pending"], "the snapshots to be skipped")
            deletion.send_signal(signal.SIGCONT)
            assert deletion.wait(TIMEOUT_S) == 1
            assert "run b was not deleted" in deletion.stderr.read()
        finally:
            deletion.kill()
    assert "b" in runs.listed()
