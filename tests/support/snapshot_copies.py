"""A snapshot with two copies of each file, in a pool of this release or in one that is being upgraded from 0.6."""

import collections
import contextlib

import pytest

from support import program
from support.consortium import Consortium
from support.program import BINARY, ROOT, driftwell, wait_until
from support.stored_steps import get_json, status_of, wait_for_step

OLD = ROOT / "build/previous-0.6/build/bin/driftwell"
SMALL = 2  # So few particles make one file, which no listing shows once its two holders are silent.
TWO_LOOKS_S = 25  # The leader looks at the snapshots every 10 s.

needs_0_6 = pytest.mark.skipif(not OLD.exists(), reason="tools/build-previous.sh has not built release 0.6")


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


def start_again(labs, name, binary):
    driftwell("leave", "--dir", labs.servers[name].dir)
    labs.servers[name].kill()
    labs.launch(name, [binary, *labs.servers[name].command[1:]], name)
    wait_until(lambda: labs.request_succeeds(name, "/v1/runs?current=1"), f"{name} to catch up")
    labs.wait_for_members(*labs.servers)


@contextlib.contextmanager
def pool_of_0_6_with_a_deleted_snapshot(folder, names, monkeypatch):
    """Yields the pool, and the names of the two servers that have the snapshot."""
    monkeypatch.setattr(program, "BINARY", OLD)
    with Consortium(folder, names[:3]) as labs:
        for name in names:
            founding = ["--found"] if name == names[0] else []
            labs.launch(name, [OLD, "server", *labs.flags(name, labs.invite(name)), *founding], name)
        labs.wait_for_members(*names)
        copies = write_snapshot(labs, SMALL)
        labs.operate("delete", "a")
        monkeypatch.setattr(program, "BINARY", BINARY)
        yield labs, sorted(copies)


def upgrade_and_let_lead(labs, names):
    for name in names:
        start_again(labs, name, BINARY)

    def one_of_them_leads():
        leader = status_of(labs)["leader"]
        if leader and leader not in names:
            start_again(labs, leader, OLD)
        return leader in names

    wait_until(one_of_them_leads, "an upgraded leader")
