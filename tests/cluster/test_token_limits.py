"""One researcher's token cannot take a server's memory, or keep the operator and other researchers out."""

import contextlib
import re
import resource
import select
import socket
from pathlib import Path

import pytest

from support.consortium import HTTP_PORT, Consortium
from support.program import TIMEOUT_S, wait_until

IC = "plummer:n=2000,seed=3"
MEMORY_BYTES = 1 << 30


@pytest.fixture
def labs(tmp_path):
    """Three servers whose run has ended at step 2, and the tokens `mallory` and `ada`."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Consortium(tmp_path, ["a", "b", "c"]) as consortium:
        for name in "abc":
            consortium.start(name, consortium.invite(name), "--memory", "1GiB", *(["--found"] if name == "a" else []))
        consortium.wait_for_members(*"abc")
        consortium.operate("submit", "--ic", IC, "--steps", 2)
        consortium.mallory, consortium.ada = (consortium.operate("token", name).stdout.strip()
                                              for name in ("mallory", "ada"))
        for name in "abc":
            wait_until(lambda: consortium.request(name, "/v1/steps/2", token=consortium.ada).status == 200, "step 2")
        yield consortium


@pytest.fixture
def ask_and_never_read(labs):
    """Sends a request with Mallory's token, and returns its connection, which stays open until the test ends."""
    with contextlib.ExitStack() as connections:
        def ask(name, path):
            connection = connections.enter_context(socket.create_connection((labs.host(name), HTTP_PORT), TIMEOUT_S))
            with contextlib.suppress(ConnectionError):
                connection.sendall(f"GET {path} HTTP/1.1\r\nAuthorization: Bearer {labs.mallory}\r\n\r\n".encode())
            return connection
        yield ask


def peak_memory_bytes(server):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1])


def has_news(connection):
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(0))


def test_unread_answers_stay_within_the_servers_memory(labs, ask_and_never_read):
    picture = "/v1/steps/2/projection?pixels=2048&format=npy&width={}"  # Each is 32 MiB, and no two are alike.
    statuses = [ask_and_never_read("a", picture.format(10 + number)).recv(12)[-3:] for number in range(40)]
    assert peak_memory_bytes(labs.servers["a"]) < MEMORY_BYTES
    assert set(statuses) == {b"200", b"429"}
    assert labs.request("a", picture.format(5), token=labs.ada).status == 200


def test_long_polls_keep_nobody_out_and_end_with_their_token(labs, ask_and_never_read):
    polls = [ask_and_never_read(name, "/v1/history?from=1000&wait=60") for name in "abc" for _ in range(600)]
    for name in "abc":
        assert labs.request(name, "/v1/status").status == 200
        assert labs.request(name, "/v1/status", token=labs.ada).status == 200
    waiting = [poll for poll in polls if not has_news(poll)]
    assert waiting
    labs.operate("revoke", "token", "mallory")
    for poll in waiting:
        with contextlib.suppress(ConnectionError):
            assert not poll.recv(12).endswith(b"200")
