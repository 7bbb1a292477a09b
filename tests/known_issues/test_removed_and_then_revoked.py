"""Clients need the hosts of a revoked server, since its thief can sign any name."""

from support.stored_steps import pool_of


def test_the_hosts_of_a_server_that_was_removed_are_listed_when_it_is_revoked(tmp_path):
    with pool_of(tmp_path, "abcx") as labs:
        labs.operate("remove", "x")
        labs.operate("revoke", "server", "x")
        assert labs.host("x") in (labs.pool / "keys/pool.pem.revoked").read_text()
