"""Without --force, no order of commands gives up the last copy of a snapshot's file."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.program import wait_until
from support.snapshot_copies import SMALL, TWO_LOOKS_S, holders, stop, write_snapshot
from support.snapshots import read_hdf5
from support.stored_steps import pool_of
from support.upgrades import needs_old_releases, old_pool, upgrade


def replace_disk(labs, name):
    labs.servers[name].kill()
    shutil.rmtree(labs.servers[name].dir)
    labs.launch(name, labs.servers[name].command, name)
    wait_until(lambda: labs.request_succeeds(name, "/v1/runs?current=1"), f"{name} to catch up")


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


def test_an_heir_and_the_other_holder_are_not_both_removed_while_they_are_down(tmp_path):
    with pool_of(tmp_path, "abcdef") as labs:
        first, _ = write_snapshot(labs, SMALL)
        labs.operate("delete", "a")
        labs.operate("remove", first)
        stop(labs, [first])
        second, heir = holders(labs)["snapshot_000000.0.hdf5"]
        stop(labs, [second, heir])
        assert_refused(labs, "remove", second)


def test_an_heir_is_not_removed_with_a_file_that_the_other_holder_has_lost(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        first, _ = write_snapshot(labs, SMALL)
        labs.operate("delete", "a")
        labs.operate("remove", first)
        stop(labs, [first])
        (_, path), (last, _) = holders(labs)["snapshot_000000.0.hdf5"].items()
        stop(labs, [last])
        path.unlink()
        assert_refused(labs, "remove", last)


def test_a_holder_with_a_new_disk_excuses_no_removal(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        emptied, last = write_snapshot(labs, SMALL)
        labs.operate("delete", "a")
        stop(labs, [last])
        replace_disk(labs, emptied)
        assert_refused(labs, "remove", last)


def test_a_dead_holder_of_a_snapshot_that_was_taken_away_is_removed(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        copies = write_snapshot(labs, SMALL)
        for path in copies.values():
            path.unlink()
        time.sleep(TWO_LOOKS_S)
        stop(labs, [max(copies)])
        labs.operate("remove", max(copies))


def test_a_snapshot_that_had_lost_a_file_before_holds_up_no_removal(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        copies = write_snapshot(labs, 2000)
        labs.operate("delete", "a")
        for path in copies.values():
            path.unlink()
        time.sleep(TWO_LOOKS_S)
        stop(labs, ["d"])
        labs.operate("remove", "d")


def test_an_absent_server_delays_only_the_copying_of_its_own_files(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        write_snapshot(labs, 2000)
        labs.operate("delete", "a")
        time.sleep(TWO_LOOKS_S)
        before, leader = holders(labs), labs.status()["leader"]
        # Five servers cannot all have just one partner.
        _, absent, lost, copy = min((absent == leader, absent, lost, copy)
                                    for its_own in before.values() for absent in its_own
                                    for lost, copies in before.items()
                                    if absent not in copies and set(copies) & set(its_own)
                                    for name, copy in copies.items() if name not in its_own)
        stop(labs, [absent])
        copy.unlink()
        wait_until(lambda: len(holders(labs)[lost]) == 2, "a new copy")
        if absent != leader:
            assert {len(holders(labs)[file]) for file, copies in before.items() if absent in copies} == {1}


@needs_old_releases
@pytest.mark.parametrize("release, command", [("0.6", "remove"), ("0.6", "leave"), ("0.7", "remove")])
def test_a_snapshot_of_a_run_that_an_old_release_deleted_is_handed_over(release, command, tmp_path, monkeypatch):
    with old_pool(release, tmp_path, "abcde", monkeypatch) as labs:
        leaver = min(write_snapshot(labs, SMALL))
        labs.operate("delete", "a")
        upgrade(labs, monkeypatch)
        labs.operate(command, leaver)
        labs.servers.pop(leaver).kill()
        assert len(holders(labs)["snapshot_000000.0.hdf5"]) >= 2
