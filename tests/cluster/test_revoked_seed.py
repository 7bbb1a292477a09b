"""A lab that has been revoked, or a server that has been removed, gets no more commands or tokens."""

import json

import pytest

from support.agreeable_server import agreeable_server
from support.consortium import HTTP_PORT
from support.hostile import HOSTILE
from support.program import driftwell
from support.stored_steps import pool_of


@pytest.mark.parametrize("command", [["revoke", "lab"], ["revoke", "server"], ["remove"]], ids=" ".join)
def test_the_first_seed_gets_nothing_more(tmp_path, command):
    def status_over_https(name):
        with agreeable_server(labs, name, 0, tls=True) as server:
            driftwell("status", "--from", f"https://{labs.host(name)}:{server.server_port}", check=False,
                      env={"DRIFTWELL_TOKEN": labs.token, "DRIFTWELL_CA": str(labs.pool / "keys/pool.pem")})
            return server.requests

    with pool_of(tmp_path, HOSTILE + "abc") as labs:
        labs.operate("token", "ada")
        labs.operate(*command, HOSTILE)
        labs.servers.pop(HOSTILE).kill()
        with agreeable_server(labs, HOSTILE, HTTP_PORT, tls=False) as former_seed:
            labs.operate("revoke", "token", "ada", check=False)
            assert former_seed.requests == []
        assert "ada" not in labs.operate("token").stdout.split()
        assert [seed["name"] for seed in json.loads(labs.invite("new").read_text())["seeds"]] == ["a", "b", "c"]
        if command[0] == "revoke":
            assert status_over_https("a") and not status_over_https(HOSTILE)
