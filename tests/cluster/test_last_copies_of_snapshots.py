"""Without --force, no order of commands gives up the last copy of a snapshot's file."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.program import BINARY, wait_until
from support.snapshot_copies import (SMALL, holders, needs_0_6, pool_of_0_6_with_a_deleted_snapshot, start_again,
                                     upgrade_and_let_lead, write_snapshot)
from support.snapshots import read_hdf5
from support.stored_steps import pool_of


def stop(labs, names):
    for name in names:
        labs.servers.pop(name).kill()
    wait_until(lambda: labs.status().get("leader") in labs.servers, "a leader")


def assert_refused(labs, *command, reason="snapshot"):
    done = labs.operate(*command, check=False)
    assert done.returncode != 0 and reason in done.stderr, done.stderr


@pytest.mark.parametrize("count, is_deleted, harm", [(100, True, "torn"), (100, True, "a bit"), (SMALL, True, "gone"),
                                                     (SMALL, False, "gone")])
def test_a_copy_that_could_not_serve_excuses_no_removal(count, is_deleted, harm, tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        (_, path), (last, _) = sorted(write_snapshot(labs, count).items())
        if is_deleted:
            labs.operate("delete", "a")
        stop(labs, [last])
        data = path.read_bytes()
        if harm == "gone":
            path.unlink()
        else:
            path.write_bytes(data[:1000] if harm == "torn" else data[:-1] + bytes([data[-1] ^ 1]))
        assert_refused(labs, "remove", last)


def test_a_snapshot_that_was_taken_away_holds_up_no_removal(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        copies = write_snapshot(labs, SMALL)
        for path in copies.values():
            path.unlink()
        other = max(set(labs.servers) - set(copies))
        stop(labs, [other])
        labs.operate("remove", other)


@pytest.mark.parametrize("count", [SMALL, 100])
def test_a_run_stays_until_the_snapshot_that_a_removal_counted_on_is_written_again(count, tmp_path):
    with pool_of(tmp_path, "abcde") as labs, ThreadPoolExecutor() as threads:
        first, second = write_snapshot(labs, count)
        stop(labs, [first, second])
        labs.operate("remove", first)
        assert_refused(labs, "delete", "a")
        removal = threads.submit(labs.operate, "remove", second)
        wait_until(lambda: labs.operate("delete", "a", check=False).returncode == 0, "the deletion")
        removal.result()
        assert len(set(read_hdf5(*(min(copies.values()) for copies in holders(labs).values())).id)) == count


def test_a_forced_removal_gives_up_only_its_own_servers_copy(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        first, second = write_snapshot(labs, SMALL)
        labs.operate("delete", "a")
        stop(labs, [first, second])
        labs.operate("remove", first, "--force")
        assert_refused(labs, "remove", second)


@needs_0_6
def test_a_server_of_0_6_is_upgraded_before_it_is_removed_with_a_deleted_runs_snapshot(tmp_path, monkeypatch):
    with pool_of_0_6_with_a_deleted_snapshot(tmp_path, "abcde", monkeypatch) as (labs, old):
        upgrade_and_let_lead(labs, set(labs.servers) - set(old))
        assert_refused(labs, "remove", old[0], reason="upgraded")
        start_again(labs, old[0], BINARY)
        labs.operate("remove", old[0])
        labs.servers.pop(old[0]).kill()
        assert len(holders(labs)["snapshot_000000.0.hdf5"]) >= 3
