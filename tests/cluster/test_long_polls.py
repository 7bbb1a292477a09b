"""A long poll waits for its news, and what it costs a server ends when its client has gone."""

import json
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from support.program import TIMEOUT_S, wait_until


def figure_of(server, name):
    lines = Path(f"/proc/{server.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(name + ":"))


def test_a_long_poll_ends_when_its_client_hangs_up(start_pool):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 1, "--servers", 2, "--stay")
    pool.wait_for_step(1)
    server, polls = pool.servers[0], 100
    address, before = urlsplit(server.url), figure_of(server, "Threads")
    connections = [socket.create_connection((address.hostname, address.port), TIMEOUT_S) for _ in range(polls)]
    for connection in connections:
        connection.sendall(f"GET /v1/history?from=9&wait=60 HTTP/1.1\r\nAuthorization: Bearer {pool.token}\r\n\r\n"
                           .encode())
    wait_until(lambda: figure_of(server, "Threads") > before + polls * 0.8, "the polls to wait")
    for connection in connections:
        connection.close()
    wait_until(lambda: figure_of(server, "Threads") < before + polls / 2, "the polls to end", timeout_s=30)


def test_snapshots_do_not_end_the_wait_for_a_commit(start_pool):
    pool = start_pool("--ic", "plummer:n=1000", "--dt", 2e-4, "--snapshot-every", 100)
    pool.wait_for_step(5)
    began = time.monotonic()
    answer = pool.request("/v1/history?from=1000000000&wait=5")
    assert json.loads(answer.body)["commits"] == [] and time.monotonic() - began >= 5
