"""A stranger's connections take neither a server's memory nor its open files."""

import contextlib
import resource
import socket

import pytest

from floods import peak_memory_bytes
from support.consortium import HTTP_PORT, PEER_PORT, Consortium
from support.program import BINARY

MEMORY_BYTES = 300_000_000
# The start of a TLS greeting that announces 131,000 bytes, for which OpenSSL makes room at once.
LONG_GREETING = b"\x16\x03\x01\x00\x04\x01" + (131_000).to_bytes(3, "big")


@pytest.fixture
def start(tmp_path):
    """start(*prefix) gives three servers with an advancing run. `prefix` goes before each server's command."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Consortium(tmp_path, "abc") as labs:
        def start_servers(*prefix):
            for name in "abc":
                flags = [*labs.flags(name, labs.invite(name)), "--memory", MEMORY_BYTES, *(["--found"] if name == "a" else [])]
                labs.launch(name, [*prefix, BINARY, "server", *flags], name)
            labs.wait_for_members(*"abc")
            labs.operate("submit", "--ic", "plummer:n=2000")
            labs.advance()
            return labs
        yield start_servers


@contextlib.contextmanager
def flood(host, port, count, words=b""):
    with contextlib.ExitStack() as connections:
        for _ in range(count):
            with contextlib.suppress(OSError):
                connection = connections.enter_context(socket.create_connection((host, port), 1, ("127.0.0.2", 0)))
                connection.sendall(words)
        yield


def test_unfinished_greetings_stay_within_the_servers_memory(start):
    labs = start()
    with flood(labs.host("b"), PEER_PORT, 2500, LONG_GREETING):
        labs.advance(200)
    assert peak_memory_bytes(labs.servers["b"]) < MEMORY_BYTES


def test_silent_connections_leave_files_for_the_run(start):
    labs = start("prlimit", "--nofile=1024:1024")
    with flood(labs.host("b"), PEER_PORT, 1100), flood(labs.host("b"), HTTP_PORT, 1100):
        labs.advance(200)
        assert labs.request("b", "/v1/status").status == 200
    assert "Too many open files" not in labs.log("b").read_text()
