"""Of two live servers with one name, the one that calls later must exit, and the run must go on."""

import contextlib
import shutil
import signal
import time

import pytest

from support.program import BINARY, wait_until
from support.restores import IC, send, status_of
from support.stored_steps import pool_of


@pytest.fixture
def labs(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC)
        labs.advance()
        yield labs


def start_namesake_of_c(labs):
    flags = labs.flags("twin", labs.invite(labs.servers["c"].lab))
    flags[flags.index("--name") + 1] = "c"
    labs.launch("twin", [BINARY, "server", *flags])


def copy_folder(source, target):
    with contextlib.suppress(OSError):  # A process may take a moment to stop, and delete a file meanwhile.
        return shutil.copytree(source, target, ignore=shutil.ignore_patterns("etcd", "spare-room"), dirs_exist_ok=True)


def await_refusal(labs, name):
    server = labs.servers.pop(name)
    try:
        wait_until(lambda: "another server runs under the name c" in labs.log(name).read_text(), f"{name} to give up")
    finally:
        server.kill()


def test_a_second_server_with_a_name_that_is_in_use_exits(labs):
    start_namesake_of_c(labs)
    await_refusal(labs, "twin")
    labs.advance()
    labs.wait_for_members(*"abc")


def restore_c_elsewhere_and_wake_it(labs, hang_s):
    send(labs, "c", signal.SIGSTOP)
    time.sleep(hang_s)
    for suffix in "", ".credentials":
        wait_until(lambda: copy_folder(labs.folder / f"c{suffix}", labs.folder / f"twin{suffix}"), "a backup")
    start_namesake_of_c(labs)
    wait_until(lambda: status_of(labs, "twin").get("step"), "the restored server to be taken in")
    wait_until(lambda: labs.states().get("c") == "working", "the restored server to work")
    labs.advance(10)
    send(labs, "c", signal.SIGCONT)


def test_a_hung_server_that_was_restored_elsewhere_exits_when_it_wakes(labs):
    restore_c_elsewhere_and_wake_it(labs, 13)  # A quiet link counts as live for 12 s.
    await_refusal(labs, "c")
    labs.advance()
    labs.wait_for_members(*"abc")
