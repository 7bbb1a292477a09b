"""A signature should be accepted once in the whole pool, and not once by each server."""

from support.known_issue import known_issue
from support.pool import ask
from support.signing import authorization
from support.stored_steps import pool_of


def test_a_signed_read_cannot_be_repeated_on_another_server(tmp_path):
    target = "/v1/admin/access"
    with pool_of(tmp_path, "ab") as labs:
        header = authorization(labs.pool, "GET", target)
        first, second = (ask(labs.servers[name].url + target, None, None, 30, authorization=header) for name in "ab")
        assert first.status == 200
        with known_issue("signature-counts-on-each-server"):
            assert second.status != 200
