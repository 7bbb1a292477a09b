"""A browser's exception is for one certificate, so an HTTPS URL should keep showing the same one."""

import contextlib
import ssl

from support.known_issue import known_issue
from support.program import wait_until


def certificate_at(port):
    def shown():
        with contextlib.suppress(OSError):
            return ssl.get_server_certificate(("127.0.0.1", port), timeout=5)

    return wait_until(shown, "a certificate")


def pool_with_one_url(start_pool):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 1, "--stay", "--listen", "0.0.0.0:0")
    pool.wait_for_step(1)
    return pool


def own_port(server):
    return int(server.command[-1].rpartition(":")[2])


def test_a_server_keeps_its_certificate_through_a_restart(start_pool):
    server = pool_with_one_url(start_pool).servers[0]
    before = certificate_at(own_port(server))
    server.kill()
    server.start()
    after = certificate_at(own_port(server))
    with known_issue("browser-exceptions-lapse"):
        assert after == before


def test_the_servers_behind_one_url_show_one_certificate(start_pool):
    pool = pool_with_one_url(start_pool)
    shown = {certificate_at(own_port(server)) for server in pool.servers}
    with known_issue("browser-exceptions-lapse"):
        assert len(shown) == 1
