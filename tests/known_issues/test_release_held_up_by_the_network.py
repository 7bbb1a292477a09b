"""A release that a proxy delivers long after its client gave up. See journal/bug-release-held-up-by-the-network.md."""

import socket
import urllib.parse

from support.pool import ask
from support.program import wait_until
from support.stored_steps import get_json, pool_of, wait_for_step


def test_a_release_that_a_proxy_holds_up_ends_no_newer_pin(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=300,seed=1", "--steps", 4, "--keep-every", 2)
        wait_for_step(labs, 4)
        url, path = labs.servers["a"].url, "/v1/steps/2/pin"

        def insist(method):
            wait_until(lambda: ask(url + path, labs.token, None, 30, method).status == 200, method, 30)

        insist("POST")
        held_up = f"DELETE {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {labs.token}\r\n\r\n".encode()
        insist("DELETE")  # The client has given up on the first release, and tries again.
        insist("POST")

        address = urllib.parse.urlsplit(url)
        with socket.create_connection((address.hostname, address.port), timeout=30) as proxy:
            proxy.sendall(held_up)
            proxy.recv(4096)
        assert [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["pinned"]] == [2]
