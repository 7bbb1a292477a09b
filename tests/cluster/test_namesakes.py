"""Of two live servers with one name, the one that has worked less lately must exit, and the run must go on."""

import contextlib
import shutil
import signal
import time

import pytest

from support.consortium import HTTP_PORT, PEER_PORT
from support.program import BINARY, wait_until
from support.restores import IC, kill, send, status_of
from support.stored_steps import pool_of

PAUSE = b'{"set_state": "PAUSED"}'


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
        return shutil.copytree(source, target, ignore=shutil.ignore_patterns("spare-room"), dirs_exist_ok=True)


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


def test_a_second_server_with_the_same_name_and_address_exits(labs):
    flags = labs.flags("twin", labs.invite(labs.servers["c"].lab))
    flags[flags.index("--name") + 1] = "c"
    flags[flags.index("--address") + 1] = f"{labs.host('c')}:{PEER_PORT}"
    labs.launch("twin", [BINARY, "server", *flags, "--bind", f"{labs.host('twin')}:{PEER_PORT}",
                         "--listen", f"{labs.host('twin')}:{HTTP_PORT}"])
    wait_until(lambda: any("another server runs under the name c" in labs.log(name).read_text() for name in ("c", "twin")),
               "one of the two to give up", 10)


def restore_c_elsewhere(labs):
    for suffix in "", ".credentials":
        wait_until(lambda: copy_folder(labs.folder / f"c{suffix}", labs.folder / f"twin{suffix}"), "a backup")
    start_namesake_of_c(labs)
    wait_until(lambda: status_of(labs, "twin").get("step"), "the restored server to be taken in")
    wait_until(lambda: labs.states().get("c") == "working", "the restored server to work")
    labs.advance(10)


def restore_c_elsewhere_and_wake_it(labs, hang_s):
    send(labs, "c", signal.SIGSTOP)
    time.sleep(hang_s)
    restore_c_elsewhere(labs)
    send(labs, "c", signal.SIGCONT)


def test_a_hung_server_that_was_restored_elsewhere_exits_when_it_wakes(labs):
    restore_c_elsewhere_and_wake_it(labs, 13)  # A quiet link counts as live for 12 s.
    await_refusal(labs, "c")
    labs.advance()
    labs.wait_for_members(*"abc")


def test_the_old_process_exits_even_if_its_links_still_count(labs):
    restore_c_elsewhere_and_wake_it(labs, 0)
    await_refusal(labs, "c")
    labs.advance()
    labs.wait_for_members(*"abc")


def test_a_server_and_its_restored_copy_do_not_make_two_majorities(labs):
    """The old process and a are one majority, and the new one and b another. The two sides never hear of each other."""
    send(labs, "c", signal.SIGSTOP)
    restore_c_elsewhere(labs)
    labs.wait_for_members(*"abc")
    send(labs, "a", signal.SIGSTOP)
    wait_until(lambda: labs.signed_request("b", "/v1/admin/commands", PAUSE).status == 200, "a pause without a")
    kill(labs, ["b", "twin"])
    seen = {name: len(labs.log(name).read_text()) for name in "ac"}
    send(labs, "ac", signal.SIGCONT)

    def waits():
        news = "".join(labs.log(name).read_text()[seen[name]:] for name in "ac")
        assert "opens with" not in news, "the old process makes a majority that knows nothing of the pause"
        return "trust-disks" in news

    wait_until(waits, "the old process and a to wait for b")
    labs.servers["b"].start()
    for name in "abc":
        wait_until(lambda name=name: status_of(labs, name).get("run", {}).get("state") == "paused", f"{name} to learn of the pause")
