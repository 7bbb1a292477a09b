"""A flood should leave the run about four fifths of its pace, so it may take at most a fifth of a one-core server."""

import contextlib
import itertools
import socket
import time

from floods import cpu_seconds
from support.consortium import HTTP_PORT
from support.known_issue import known_issue
from support.stored_steps import pool_of

CONNECTIONS_PER_S = 10_000


def test_hang_ups_from_many_addresses_take_under_a_fifth_of_a_core(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=2000")
        labs.advance()
        before, deadline = cpu_seconds([labs.servers["a"]])["http"], time.monotonic() + 5
        # The cost is worked out for a fixed rate, which a crowded machine may not let this client reach.
        for sent in itertools.count(1):
            source = f"127.0.{1 + sent // 250 % 250}.{1 + sent % 250}"
            with contextlib.suppress(OSError), socket.create_connection((labs.host("a"), HTTP_PORT), 1, (source, 0)) as connection:
                connection.sendall(b"GET /v1/status HTTP/1.1\r\nAuthorization: Bearer wrong\r\n\r\n")
            if time.monotonic() > deadline:
                break
        with known_issue("floods-slow-the-run"):
            assert (cpu_seconds([labs.servers["a"]])["http"] - before) / sent * CONNECTIONS_PER_S < 1 / 5
