"""A lab that has been revoked, or a server that has been removed, gets no more commands or tokens."""

import contextlib
import json

import pytest

from driftwell import connect
from driftwell.servers import Servers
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

    with pool_of(tmp_path, HOSTILE + "abc", names_hosts=True) as labs:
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


def test_the_python_package_refuses_a_revoked_certificate(tmp_path):
    def requests_to(name):
        with agreeable_server(labs, name, 0, tls=True) as server, contextlib.suppress(Exception):
            connect(f"https://{labs.host(name)}:{server.server_port}", token=labs.token,
                    ca=str(labs.pool / "keys/pool.pem"), patience_s=2)
        return server.requests

    with pool_of(tmp_path, "abc" + HOSTILE, names_hosts=True) as labs:
        labs.operate("revoke", "lab", HOSTILE)
        labs.servers.pop(HOSTILE).kill()
        assert requests_to("a") and not requests_to(HOSTILE)


def test_the_python_package_does_not_fall_back_on_a_server_that_has_left():
    servers = Servers(["https://a:1"], "token", None, patience_s=0, progress=False)
    servers.learn(["https://a:1", "https://x:1"])
    servers.learn(["https://a:1"])
    servers._move_on("https://a:1")
    assert servers.url == "https://a:1"
