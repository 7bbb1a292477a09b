"""Scheduled snapshots keep their copies through deletions, departures and damage, and none that is due is dropped."""

import collections
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from support.file_faults import with_file_faults
from support.pool import Pool
from support.program import BINARY, TIMEOUT_S, driftwell, wait_until
from support.runs import Runs
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

IC = "plummer:n=2000,seed=7"


def steps_on_disk(folder, pattern="snapshots/*"):
    return {int(path.name[9:15]) for path in folder.glob(f"{pattern}/snapshot_*.hdf5")}


def holders(labs):
    """For each file's name, its copies on the servers that are left."""
    found = collections.defaultdict(list)
    for server in labs.servers.values():
        for path in server.dir.glob("snapshots/*/snapshot_*.hdf5"):
            found[path.name].append(path)
    return found


def server_of(path):
    return path.parents[2].name


def receipt_of(path):
    return path.with_name(f".{path.stem}.receipt")


def write_snapshots(labs):
    """Returns the names of the files, once each has two copies."""
    labs.operate("submit", "--ic", IC, "--name", "a", "--steps", 4, "--snapshot-every", 2)
    wait_for_step(labs, 4)
    wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshots")
    wait_until(lambda: all(len(copies) == 2 for copies in holders(labs).values()), "their copies")
    return set(holders(labs))


def delete_the_run(labs):
    labs.operate("submit", "--ic", "plummer:n=100", "--name", "b", "--steps", 0)
    wait_for_step(labs, 0, "b")
    labs.operate("delete", "a")


def with_two_copies(labs):
    return {name for name, copies in holders(labs).items() if len(copies) >= 2}


@pytest.mark.parametrize("command, is_deleted, is_down", [("leave", False, False), ("remove", True, False),
                                                          ("remove", True, True)])
def test_a_departure_leaves_two_copies_of_every_file(command, is_deleted, is_down, tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        names = write_snapshots(labs)
        if is_deleted:
            delete_the_run(labs)
        leaver = max(server_of(path) for path in holders(labs)[min(names)])
        if is_down:
            labs.servers.pop(leaver).kill()
        labs.operate(command, leaver)
        if not is_down:
            labs.servers.pop(leaver).kill()
        assert with_two_copies(labs) == names


def test_a_deleted_runs_files_are_copied_again_after_a_loss(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        names = write_snapshots(labs)
        delete_the_run(labs)
        shutil.rmtree(holders(labs)[min(names)][0].parent)
        wait_until(lambda: with_two_copies(labs) == names, "the copies", 40)


def test_the_files_of_a_member_that_is_now_a_guest_count_as_no_copies(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        write_snapshots(labs)
        former = labs.servers.pop("d")  # The others are seeds, and cannot be guests.
        name = min(former.dir.glob("snapshots/*/snapshot_*.hdf5")).name
        former.kill()
        labs.operate("remove", former.name)
        labs.launch(former.name, [*former.command, "--guest"], former.name)
        wait_until(lambda: labs.request_succeeds(former.name, "/v1/runs?current=1"), "the guest to join")

        def on_members():
            return [path for path in holders(labs)[name] if server_of(path) != former.name]

        shutil.rmtree(on_members()[0].parent)
        wait_until(lambda: len(on_members()) == 2, "a second copy on a member", 60)


@pytest.mark.parametrize("hangs_first", [False, True])
def test_a_snapshot_is_written_again_if_a_writer_dies_before_its_file_is_copied(hangs_first, tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        victim, slow = sorted(set(labs.servers) - {status_of(labs)["leader"]})
        labs.servers[slow].kill()
        hung = with_file_faults(tmp_path, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=tmp_path / "released")
        with mock.patch.dict(os.environ, hung):
            labs.launch(slow, labs.servers[slow].command, slow)
        wait_until(lambda: labs.request_succeeds(slow, "/v1/runs?current=1"), "its return")
        labs.wait_for_members(*labs.servers)
        labs.operate("submit", "--ic", "plummer:n=6000", "--name", "a", "--steps", 0, "--snapshot-every", 1)
        wait_until(lambda: list(labs.servers[victim].dir.glob("snapshots/*/.*.receipt"))
                   and list(labs.servers[slow].dir.glob("snapshots/*/.*.partial")), "one file, and a hung one")
        time.sleep(0.7 if hangs_first else 1)  # For the first writer's answer to reach the leader.
        labs.servers[victim].signal(signal.SIGSTOP if hangs_first else signal.SIGKILL)
        release_the_snapshots(tmp_path)
        time.sleep(1.5)
        labs.servers.pop(victim).kill()
        listing = wait_until(lambda: not (found := get_json(labs, "/v1/snapshots"))["pending"] and found, "its end")
        assert listing["files"] and not listing["missing_steps"]


def test_a_server_that_is_down_is_not_removed_with_the_last_copy_of_a_deleted_runs_file(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        names = write_snapshots(labs)
        delete_the_run(labs)
        last, other = holders(labs)[min(names)]
        labs.servers.pop(server_of(last)).kill()
        other.unlink()
        done = labs.operate("remove", server_of(last), check=False)
        assert done.returncode != 0 and "snapshot" in done.stderr
        labs.operate("remove", server_of(last), "--force")


@pytest.mark.parametrize("loss", ["the file", "the receipt", "a bit of the receipt"])
def test_a_copy_that_could_not_serve_is_made_again(loss, tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        name = min(write_snapshots(labs))
        spoiled, sound = holders(labs)[name]
        receipt = receipt_of(sound).read_bytes()
        if loss == "a bit of the receipt":
            receipt_of(spoiled).write_bytes(receipt[:22] + bytes([receipt[22] ^ 1]) + receipt[23:])  # In its tally.
        else:
            (spoiled if loss == "the file" else receipt_of(spoiled)).unlink()

        def serves(path):
            try:
                return receipt_of(path).read_bytes() == receipt
            except FileNotFoundError:
                return False

        def is_repaired():
            assert get_json(labs, "/v1/snapshots")["missing_steps"] == []
            return sum(map(serves, holders(labs)[name])) >= 2

        wait_until(is_repaired, "the second copy", 40)


def test_a_snapshot_that_is_written_again_is_pending_until_it_has_its_copies(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        write_snapshots(labs)
        for path in holders(labs)["snapshot_000004.0.hdf5"]:
            path.write_bytes(b"torn")

        def files_once_settled():
            listing = get_json(labs, "/v1/snapshots")
            return not listing["pending"] and not listing["missing_steps"] and listing["files"]

        files = wait_until(files_once_settled, "the snapshot to be written again")
        copies = holders(labs)
        for file in files:
            assert [path.stat().st_size for path in copies[file["name"]]].count(file["bytes"]) >= 2


def test_rot_that_nobody_reads_is_found_and_repaired(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        name = min(write_snapshots(labs))
        get_json(labs, "/v1/snapshots")  # A listing reads every new file.
        path = holders(labs)[name][0]
        sound, before = path.read_bytes(), path.stat()
        path.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

        def is_repaired():
            with contextlib.suppress(FileNotFoundError):
                return [copy.read_bytes() for copy in holders(labs)[name]].count(sound) >= 2

        wait_until(is_repaired, "the repair", 100)


def test_a_snapshot_of_an_earlier_period_that_is_lost_whole_is_written_again(tmp_path):
    folder = tmp_path / "run"
    driftwell("run", "--dir", folder, "--threads", 1, "--ic", IC, "--steps", 5, "--snapshot-every", 5)
    driftwell("run", "--dir", folder, "--threads", 1, "--steps", 8, "--snapshot-every", 2)
    shutil.rmtree(folder / "snapshots")
    with Pool(folder, "--stay"):
        wait_until(lambda: steps_on_disk(folder) == {0, 5, 6, 8}, "the snapshots", 60)


def test_a_skipped_snapshot_hides_no_earlier_loss(tmp_path):
    folder = tmp_path / "run"
    run = "run", "--dir", folder, "--threads", 1
    driftwell(*run, "--ic", IC, "--steps", 2, "--snapshot-every", 2)
    shutil.rmtree(folder / "snapshots")
    (folder / "snapshots").symlink_to(tmp_path / "unmounted")
    assert "have been skipped" in driftwell(*run, "--steps", 4, check=False).stderr
    (tmp_path / "unmounted").mkdir()
    with Pool(folder, "--stay"):
        wait_until(lambda: steps_on_disk(folder) == {0, 2}, "the earlier snapshots", 60)


LAST = 60
BEHIND = "--ic", "plummer:n=300", "--dt", 0.0002, "--name", "a", "--steps", LAST, "--snapshot-every", 1


def let_the_snapshots_fall_behind(start_pool, folder):
    """None is written until `release_the_snapshots`."""
    hung = with_file_faults(folder, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=folder / "released")
    runs = Runs(start_pool(*BEHIND, "--stay", env=hung))
    runs.pool.wait_for_step(LAST)
    assert steps_on_disk(runs.pool.dir) == set()
    return runs


def release_the_snapshots(folder):
    (folder / "released").touch()


@pytest.mark.parametrize("command", [("delete", "a"), ("submit", "--ic", IC, "--name", "b", "--steps", 1, "--replace")])
def test_a_run_goes_only_once_its_due_snapshots_are_written(command, start_pool, tmp_path):
    runs = let_the_snapshots_fall_behind(start_pool, tmp_path)
    with ThreadPoolExecutor() as threads:
        done = threads.submit(runs.operate, *command)
        time.sleep(3)  # Without its wait, the run would go meanwhile.
        has_stayed = "a" in runs.listed()
        release_the_snapshots(tmp_path)
        done.result()
    assert has_stayed
    wait_until(lambda: "a" not in runs.listed(), "the run to go")
    assert steps_on_disk(runs.pool.dir) == set(range(LAST + 1))


def test_a_replacement_that_waits_is_carried_out_before_it_is_itself_replaced(start_pool, tmp_path):
    runs = let_the_snapshots_fall_behind(start_pool, tmp_path)
    for old, name in "ab", "bc":
        runs.operate("submit", "--ic", "plummer:n=100", "--name", name, "--steps", 2, "--replace", "--run", old)
        runs.wait_for(name)
    release_the_snapshots(tmp_path)
    wait_until(lambda: set(runs.listed()) == {"c"}, "both old runs to go")
    assert steps_on_disk(runs.pool.dir) == set(range(LAST + 1))


def test_deleting_a_replacement_keeps_the_old_run_although_the_deletion_waits(start_pool, tmp_path):
    runs = let_the_snapshots_fall_behind(start_pool, tmp_path)
    runs.operate("submit", "--ic", "plummer:n=300", "--name", "b", "--steps", 20, "--snapshot-every", 1, "--replace")
    assert runs.wait_for("b")["replaces"] == runs.listed()["a"]["id"]
    with ThreadPoolExecutor() as threads:
        done = threads.submit(runs.operate, "delete", "b")
        try:
            wait_until(lambda: runs.listed()["b"]["replaces"] is None, "the replacement to be called off", 30)
        finally:
            release_the_snapshots(tmp_path)
        assert "run a will not be replaced" in done.result().stderr
    wait_until(lambda: not runs.get("a", "snapshots")["pending"], "the old run's snapshots")
    assert set(runs.listed()) == {"a"}


def test_a_local_pool_stays_up_for_a_deletion_that_waits(start_pool, tmp_path):
    hung = with_file_faults(tmp_path, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=tmp_path / "released")
    pool = start_pool(*BEHIND, env=hung)
    pool.wait_for_step(LAST)
    with waiting_deletion(pool, "a") as deletion:
        deletion.send_signal(signal.SIGSTOP)
        release_the_snapshots(tmp_path)
        wait_until(lambda: steps_on_disk(pool.dir) == set(range(LAST + 1)), "the snapshots")
        time.sleep(3)  # The pool has nothing left to do.
    pool.wait()
    assert json.loads(driftwell("runs", "--from", pool.dir, "--json").stdout)["runs"] == []


def test_a_run_that_is_replaced_while_its_deletion_waits_goes_for_good(start_pool, tmp_path):
    runs = let_the_snapshots_fall_behind(start_pool, tmp_path)
    old = runs.listed()["a"]["id"]
    runs.operate("submit", "--ic", "plummer:n=100", "--name", "b", "--steps", 2, "--replace")
    with waiting_deletion(runs.pool, "a") as deletion:
        deletion.send_signal(signal.SIGSTOP)
        release_the_snapshots(tmp_path)
        wait_until(lambda: "a" not in runs.listed(), "the replacement")
    listing = runs.operate("runs")
    assert old not in listing.stdout + listing.stderr


def test_a_deletion_fails_if_the_snapshots_that_it_waits_for_are_skipped(start_pool, tmp_path):
    hung = with_file_faults(tmp_path, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=tmp_path / "released")
    runs = Runs(start_pool("--ic", IC, "--name", "a", "--steps", 1, "--snapshot-every", 1, "--stay", env=hung))
    runs.pool.wait_for_step(1)
    with waiting_deletion(runs.pool, "a", status=1):
        time.sleep(2)
        (runs.pool.dir / "snapshots").rename(tmp_path / "away")
        (runs.pool.dir / "snapshots").touch()  # Nothing can be written below a file.
        release_the_snapshots(tmp_path)
    assert "a" in runs.listed()


@contextlib.contextmanager
def waiting_deletion(pool, name, status=0):
    """Gives a `driftwell delete` that waits for snapshots. It must end with that status once the block has."""
    with subprocess.Popen([BINARY, "delete", "--pool", pool.dir, name], stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("waits for them" in line for line in process.stderr)
            yield process
            process.send_signal(signal.SIGCONT)
            assert process.wait(TIMEOUT_S) == status, process.stderr.read()
        finally:
            process.kill()


def test_a_forced_deletion_gives_due_snapshots_up(start_pool, tmp_path):
    runs = let_the_snapshots_fall_behind(start_pool, tmp_path)
    assert "waits" not in runs.operate("delete", "a", "--force").stderr
    assert "a" not in runs.listed()


def test_a_new_period_drops_no_snapshot_that_is_due(start_pool, tmp_path):
    pool = let_the_snapshots_fall_behind(start_pool, tmp_path).pool
    pool.kill()
    driftwell("run", "--dir", pool.dir, "--threads", 1, "--steps", LAST + 10, "--snapshot-every", 7)
    assert steps_on_disk(pool.dir) == {*range(LAST + 1), 63, 70}


def test_the_name_of_a_runs_folder_is_synced(tmp_path):
    driftwell("run", "--dir", tmp_path / "run", "--threads", 1, "--ic", IC, "--steps", 0, "--snapshot-every", 1,
              env=with_file_faults(tmp_path, SYNC_LOG=tmp_path / "synced"))
    assert str(tmp_path / "run/snapshots") in (tmp_path / "synced").read_text().splitlines()


def test_a_hung_server_delays_snapshots_once_and_not_for_each_run(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        for number in range(16):
            labs.operate("submit", "--ic", "plummer:n=50", "--name", f"r{number}", "--steps", 0, "--snapshot-every", 1)
        wait_for_step(labs, 0, "r15")
        wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshots")
        hung = labs.servers.pop(max(set(labs.servers) - {status_of(labs)["leader"]}))
        hung.signal(signal.SIGSTOP)
        try:
            time.sleep(11)  # The leader has then begun to look for lost files.
            labs.operate("submit", "--ic", "plummer:n=50", "--name", "last", "--steps", 1, "--snapshot-every", 1)
            wait_until(lambda: 1 in steps_on_disk(tmp_path, "*/snapshots/*"), "the snapshot", 45)
        finally:
            hung.kill()


def test_the_list_names_the_servers_that_gave_none(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        write_snapshots(labs)
        labs.servers["c"].kill()
        listing = get_json(labs, "/v1/snapshots")
        assert (listing["silent_servers"], listing["silent_server_names"]) == (1, ["c"])
