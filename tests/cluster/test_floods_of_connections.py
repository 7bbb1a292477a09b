"""Accepting a connection costs CPU time, so a server stops accepting those of an address that floods it."""

import socket

from support.consortium import HTTP_PORT
from support.flooding import FLOOD_ADDRESS
from support.program import wait_until
from support.stored_steps import pool_of


def test_a_flood_of_hang_ups_is_dropped_while_it_lasts_and_others_get_through(tmp_path):
    def connects():
        try:
            with socket.create_connection((labs.host("a"), HTTP_PORT), 0.1, (FLOOD_ADDRESS, 0)) as connection:
                connection.sendall(b"GET /v1/status HTTP/1.1\r\nAuthorization: Bearer wrong\r\n\r\n")
            return True
        except (TimeoutError, ConnectionError) as error:
            return not isinstance(error, TimeoutError)

    def is_dropped_while_others_are_served():
        while connects() and next(attempts, None) is not None:
            pass
        # A full queue of the kernel's drops connections too, but it is empty once a later one has been served.
        return labs.request("a", "/v1/status").status == 200 and not connects()

    attempts = iter(range(200_000))
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=2000")
        labs.advance()
        wait_until(is_dropped_while_others_are_served, "the flood's connections to be dropped", 60)
        wait_until(connects, "the address to be let in again")
