"""A server starts although another program has filled the file system that holds its folder and its credentials."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from support.consortium import Consortium
from support.program import BINARY, wait_until
from support.restores import IC, status_of, wait_for_step

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")


@contextlib.contextmanager
def own_disk(folder):
    """Mounts a small file system in a namespace. Gives the command that enters that, and the folder as seen from outside."""
    folder.mkdir()
    script = f"mount -t tmpfs -o size=400m disk {folder} && echo mounted && read _"
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        assert keeper.stdout.readline() == b"mounted\n"
        yield ["nsenter", "--target", str(keeper.pid), "--mount"], Path(f"/proc/{keeper.pid}/root{folder}")


def test_the_pool_returns_from_an_outage_with_one_full_disk(tmp_path):
    with own_disk(tmp_path / "disk") as (enter, disk), Consortium(tmp_path, list("abc")) as labs:
        for name in "abc":
            flags = labs.flags(name, labs.invite(name))
            if name == "c":
                flags[flags.index("--dir") + 1] = tmp_path / "disk/server"
            labs.launch(name, [*(enter if name == "c" else []), BINARY, "server", *flags, *(["--found"] if name == "a" else [])])
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", IC, "--steps", 5)
        wait_for_step(labs, "abc", 5)
        for server in labs.servers.values():
            server.kill()
        note = disk / "server.credentials/charter-edition"
        note.unlink(missing_ok=True)
        with open(disk / "filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
            while True:
                filler.write(bytes(1 << 20))

        for server in labs.servers.values():
            server.start()
        wait_until(lambda: status_of(labs, "a"), "the pool to answer")
        (disk / "filler").unlink()
        wait_until(note.exists, "the note of the membership to be written after all")
