"""Without --force, no order of commands gives up the last copy of a snapshot's file."""

import collections
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import program
from support.consortium import Consortium
from support.program import BINARY, ROOT, driftwell, wait_until
from support.snapshots import read_hdf5
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

OLD = ROOT / "build/previous-0.6/build/bin/driftwell"
SMALL = 2  # So few particles make one file, which no listing shows once its two holders are silent.


def holders(labs):
    """For each file's name, its copies by the names of the servers that are left."""
    found = collections.defaultdict(dict)
    for server in labs.servers.values():
        for path in server.dir.glob("snapshots/*/snapshot_*.hdf5"):
            found[path.name][server.name] = path
    return found


def write_snapshot(labs, count):
    """Leaves the run `a` with a snapshot, beside another run. Returns the two copies of one of its files."""
    labs.operate("submit", "--ic", f"plummer:n={count}", "--name", "a", "--steps", 1, "--snapshot-every", 2,
                 "--copies", 3)
    wait_for_step(labs, 1, "a")
    wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshot")
    wait_until(lambda: {len(copies) for copies in holders(labs).values()} == {2}, "its copies")
    labs.operate("submit", "--ic", "plummer:n=100", "--name", "b", "--steps", 0, "--copies", 3)
    wait_for_step(labs, 0, "b")
    return holders(labs)["snapshot_000000.0.hdf5"]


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


def start_again(labs, name, binary):
    driftwell("leave", "--dir", labs.servers[name].dir)
    labs.servers[name].kill()
    labs.launch(name, [binary, *labs.servers[name].command[1:]], name)
    wait_until(lambda: labs.request_succeeds(name, "/v1/runs?current=1"), f"{name} to catch up")
    labs.wait_for_members(*labs.servers)


@pytest.mark.skipif(not OLD.exists(), reason="tools/build-previous.sh has not built release 0.6")
def test_a_server_of_0_6_is_upgraded_before_it_is_removed_with_a_deleted_runs_snapshot(tmp_path, monkeypatch):
    monkeypatch.setattr(program, "BINARY", OLD)
    with Consortium(tmp_path, "abc") as labs:
        for name in "abcde":
            founding = ["--found"] if name == "a" else []
            labs.launch(name, [OLD, "server", *labs.flags(name, labs.invite(name)), *founding], name)
        labs.wait_for_members(*"abcde")
        old = sorted(write_snapshot(labs, SMALL))
        labs.operate("delete", "a")
        monkeypatch.setattr(program, "BINARY", BINARY)
        for name in set(labs.servers) - set(old):
            start_again(labs, name, BINARY)

        def has_an_upgraded_leader():
            leader = status_of(labs)["leader"]
            if leader in old:
                start_again(labs, leader, OLD)
            return leader and leader not in old

        wait_until(has_an_upgraded_leader, "an upgraded leader")

        assert_refused(labs, "remove", old[0], reason="upgraded")
        start_again(labs, old[0], BINARY)
        labs.operate("remove", old[0])
        labs.servers.pop(old[0]).kill()
        assert len(holders(labs)["snapshot_000000.0.hdf5"]) >= 3
