"""No plain deletion makes a snapshot's loss final, and a loss after the deletion raises an alert."""

import os
import shutil
import subprocess
import time
from unittest import mock

import pytest

from support.file_faults import with_file_faults
from support.program import BINARY, TIMEOUT_S, wait_until
from support.runs import Runs
from support.snapshot_copies import TWO_LOOKS_S, holders, stop, write_snapshot
from support.snapshots import read_hdf5
from support.stored_steps import get_json, pool_of, status_of

COUNT = 6000  # Enough for every server to write a file.


def alerts_with(labs, words):
    return [alert for alert in status_of(labs)["alerts"] if words in alert]


def with_receipts(paths):
    return [each for path in paths for each in (path, path.with_name(f".{path.stem}.receipt"))]


def assert_deletion_is_refused(labs):
    done = labs.operate("delete", "a", check=False)
    assert done.returncode != 0 and "has yet to be written again" in done.stderr, done.stderr


def test_a_deletion_notices_a_skipped_snapshot_after_a_thousand_others(start_pool, tmp_path):
    runs = Runs(start_pool("--ic", "plummer:n=20", "--name", "other", "--steps", 0, "--stay"))
    runs.wait_for("other")
    shutil.rmtree(runs.pool.dir / "snapshots", ignore_errors=True)
    (runs.pool.dir / "snapshots").touch()  # Nothing can be written below a file.
    runs.operate("submit", "--ic", "plummer:n=20", "--dt", 0.0002, "--name", "a", "--steps", 999, "--snapshot-every", 1)
    runs.wait_for("a")
    wait_until(lambda: len(runs.get("a", "snapshots")["missing_steps"]) == 1000, "a full list", 600)
    runs.operate("resume", "--run", "a", "--steps", 1003)
    wait_until(lambda: runs.listed()["a"]["step"] == 1003, "the last step")
    done = subprocess.run([BINARY, "delete", "--pool", runs.pool.dir, "a"], capture_output=True, text=True,
                          timeout=TIMEOUT_S)
    assert "waits for them" in done.stderr
    assert done.returncode == 1 and "step 1003" in done.stderr and "a" in runs.listed(), done.stderr


@pytest.mark.parametrize("writer", ["follower", "leader"])
def test_a_run_stays_if_the_writer_of_a_mended_snapshot_dies_with_its_only_copy(writer, tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        released = tmp_path / "released"
        released.touch()
        slow = max(set(labs.servers) - {status_of(labs)["leader"]})
        labs.servers[slow].kill()
        hung = with_file_faults(tmp_path, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=released)
        with mock.patch.dict(os.environ, hung):
            labs.launch(slow, labs.servers[slow].command, slow)
        wait_until(lambda: labs.request_succeeds(slow, "/v1/runs?current=1"), "its return")
        labs.wait_for_members(*labs.servers)
        write_snapshot(labs, COUNT)
        released.unlink()
        for name, server in labs.servers.items():
            next(server.dir.glob("snapshots/run-*")).rename(tmp_path / f"lost-by-{name}")
        leader = status_of(labs)["leader"]
        victim = leader if writer == "leader" else min(set(labs.servers) - {leader, slow})
        wait_until(lambda: list(labs.servers[victim].dir.glob("snapshots/*/snapshot_*.hdf5"))
                   and list(labs.servers[slow].dir.glob("snapshots/*/.*.partial")), "a new file, and a hung one")
        time.sleep(1)  # For the first writer's answer to reach the leader.
        labs.servers.pop(victim).kill()
        released.touch()
        wait_until(lambda: not get_json(labs, "/v1/runs/a/snapshots")["pending"], "the end of the mending")
        if get_json(labs, "/v1/runs/a/snapshots")["missing_steps"]:  # Unless another server was given that file.
            assert_deletion_is_refused(labs)
        labs.operate("remove", victim)
        wait_until(lambda: labs.operate("delete", "a", check=False).returncode == 0, "the deletion")
        assert len(set(read_hdf5(*(min(copies.values()) for copies in holders(labs).values())).id)) == COUNT


def test_a_run_stays_if_the_snapshot_that_a_removal_counted_on_cannot_be_written(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        gone = list(write_snapshot(labs, 2))
        stop(labs, gone)
        folder = next(tmp_path.glob("*/snapshots/run-*")).name
        for server in labs.servers.values():
            (server.dir / "snapshots").mkdir(exist_ok=True)
            (server.dir / "snapshots" / folder).touch()  # Nothing can be written below a file.
        for name in gone:
            labs.operate("remove", name)
        wait_until(lambda: alerts_with(labs, "The last try to write one again failed"), "the mending to fail")
        assert_deletion_is_refused(labs)
        labs.operate("delete", "a", "--force")


def test_an_alert_lasts_while_a_deleted_runs_snapshot_has_lost_a_file(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        saved = {path: path.read_bytes() for path in with_receipts(write_snapshot(labs, COUNT).values())}
        labs.operate("delete", "a")
        for path in saved:
            path.unlink()
        (alert,) = wait_until(lambda: alerts_with(labs, "has lost a file"), "the alert", 70)
        assert f"step 0 in {min(saved).parent.name}" in alert
        leader = status_of(labs)["leader"]
        labs.servers[leader].kill()
        time.sleep(TWO_LOOKS_S)
        assert alerts_with(labs, "has lost a file") == [alert]
        labs.launch(leader, labs.servers[leader].command, leader)
        for path, data in saved.items():
            path.write_bytes(data)
        wait_until(lambda: not alerts_with(labs, "has lost a file"), "the alert to end")


def test_a_deleted_runs_file_that_is_taken_away_raises_no_alert(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        copies = write_snapshot(labs, COUNT)
        labs.operate("delete", "a")
        for path in copies.values():
            path.unlink()
        time.sleep(TWO_LOOKS_S)
        assert not alerts_with(labs, "snapshot")
