"""A snapshot with two copies of each file."""

import collections

from support.program import wait_until
from support.stored_steps import get_json, wait_for_step

SMALL = 2  # So few particles make one file, which no listing shows once its two holders are silent.
TWO_LOOKS_S = 25  # The leader looks at the snapshots every 10 s.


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
