"""Pools that an earlier release has founded, and their upgrade across a change of the servers' protocol."""

import contextlib

import pytest

from support import program
from support.consortium import Consortium
from support.program import BINARY, ROOT, driftwell, wait_until

RELEASES = {release: ROOT / f"build/previous-{release}/build/bin/driftwell" for release in ("0.6", "0.7", "0.8")}

needs_old_releases = pytest.mark.skipif(not all(path.exists() for path in RELEASES.values()),
                                        reason="tools/build-previous.sh has not built the earlier releases")


@contextlib.contextmanager
def old_pool(release, folder, names, monkeypatch):
    """Each server is a lab. The operator's program is of that release too, until `upgrade`."""
    monkeypatch.setattr(program, "BINARY", RELEASES[release])
    with Consortium(folder, names[:3]) as labs:
        for name in names:
            founding = ["--found"] if name == names[0] else []
            labs.launch(name, [RELEASES[release], "server", *labs.flags(name, labs.invite(name)), *founding], name)
        labs.wait_for_members(*names)
        yield labs


def kill(server):
    server.kill()


def leave(server):
    driftwell("leave", "--dir", server.dir)
    assert server.wait() == 0


def leave_without_a_majority(server):
    """A server of 0.7 says so if too few old ones are left to take over from it."""
    done = driftwell("leave", "--dir", server.dir, check=False)
    assert done.returncode == 0 or "has stopped without a whole handover" in done.stderr, done.stderr
    assert server.wait() == 0


def replace_program(labs, name, stop=leave):
    stop(labs.servers[name])
    labs.launch(name, [BINARY, *labs.servers[name].command[1:]], name)


def upgrade(labs, monkeypatch, stop=leave):
    """Upgrades each server that is still old, one after another, and waits until all have caught up."""
    monkeypatch.setattr(program, "BINARY", BINARY)
    old = [name for name, server in labs.servers.items() if server.command[0] != str(BINARY)]
    while old:
        name = old.pop(0)
        keeps_majority = 2 * len(old) > len(labs.servers)
        replace_program(labs, name, leave_without_a_majority if stop is leave and not keeps_majority else stop)
    for name in labs.servers:
        wait_until(lambda: labs.request_succeeds(name, "/v1/runs?current=1"), f"{name} to catch up")
    labs.wait_for_members(*labs.servers)
