"""The address of `run --listen` waits for a slow answer, as a server's own does. See journal/bug-proxy-cuts-slow-queries.md."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from support.pool import ask
from support.stand_in import json_answer, stand_in

SLOW_S = 93


def test_a_slow_answer_of_a_live_server_gets_through(start_pool):
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    pool = start_pool("--ic", "plummer:n=100", "--steps", 1, "--stay", "--listen", address)
    pool.wait_for_step(1)

    def is_slow(target):
        time.sleep(SLOW_S if "sums" in target else 0)
        return json_answer({}) if "sums" in target else json_answer({"error": "not now"}, 503)

    def status(url):
        return ask(f"{url}/v1/steps/1/sums", pool.token, None, 2 * SLOW_S).status

    # A stand-in takes a server's place, since a real query would have to keep a core busy for all that time.
    for server in pool.servers:
        server.kill()
    with stand_in(is_slow, urlsplit(pool.servers[0].url).port) as own_url, ThreadPoolExecutor() as both:
        assert list(both.map(status, [own_url, f"http://{address}"])) == [200, 200]
