"""A server that is listed in pool.pem.revoked gets no token, whatever name it writes into its own certificate."""

import contextlib
import time

from driftwell import connect
from support.agreeable_server import agreeable_server
from support.program import driftwell
from support.stored_steps import pool_of


def test_no_token_for_a_revoked_machine(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        invitation = labs.invite("x", "--expires", "8s", "--hosts", labs.host("x"))
        labs.start("x", invitation)
        labs.wait_for_members(*"abcx")
        time.sleep(9)
        labs.operate("revoke", "server", "x")
        labs.servers.pop("x").kill()
        # The unchanged program signs a certificate for the same host under the name that it is given.
        driftwell("server", "--dir", tmp_path / "again", "--credentials", tmp_path / "z.credentials", "--invitation", invitation,
                  "--name", "y", "--address", f"{labs.host('x')}:17400", check=False)
        labs._hosts["z"] = labs.host("x")
        ca = str(labs.pool / "keys/pool.pem")
        with agreeable_server(labs, "z", 0, tls=True) as server:
            url = f"https://{labs.host('x')}:{server.server_port}"
            driftwell("status", "--from", url, check=False, env={"DRIFTWELL_TOKEN": labs.token, "DRIFTWELL_CA": ca})
            from_cli = len(server.requests)
            with contextlib.suppress(Exception):
                connect(url, token=labs.token, ca=ca, patience_s=2)
            assert (from_cli, len(server.requests) - from_cli) == (0, 0)

        # The lab gets its machine back, and a new invitation.
        labs._hosts["w"] = labs.host("x")
        labs.start("w", labs.invite("x", "--hosts", labs.host("x")))
        labs.wait_for_members(*"abcw")
        with agreeable_server(labs, "w", 0, tls=True) as server:
            url = f"https://{labs.host('x')}:{server.server_port}"
            driftwell("status", "--from", url, check=False, env={"DRIFTWELL_TOKEN": labs.token, "DRIFTWELL_CA": ca})
            from_cli = len(server.requests)
            with contextlib.suppress(Exception):
                connect(url, token=labs.token, ca=ca, patience_s=2)
            assert 0 < from_cli < len(server.requests)


def test_the_hosts_of_a_server_that_was_removed_are_listed_when_it_is_revoked(tmp_path):
    def host_lines():
        return [line for line in (labs.pool / "keys/pool.pem.revoked").read_text().splitlines() if line.startswith("host ")]

    with pool_of(tmp_path, "abcx") as labs:
        labs.operate("remove", "x")
        labs.operate("revoke", "lab", "another")  # That rebuilds the cluster configuration.
        labs.operate("revoke", "server", "x")
        listed = host_lines()
        assert [line.split()[1:3] for line in listed] == [[labs.host("x"), "x"]]
        labs.operate("revoke", "server", "x")
        assert host_lines() == listed
