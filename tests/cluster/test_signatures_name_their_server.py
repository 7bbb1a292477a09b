"""Over HTTPS, a member cannot use on another server a signed read that the command line has sent it."""

import http.client
import ssl

from cluster.test_posing_as_a_host import start_with_https
from support.addresses import reserve_port
from support.agreeable_server import agreeable_server
from support.consortium import Consortium
from support.pool import ask
from support.program import driftwell, wait_until
from support.signing import authorization
from support.upgrades import RELEASES, needs_old_releases
from support.stored_steps import pool_of


def as_operator(labs, url, *command, check=True):
    return driftwell(*command, "--pool", url, check=check,
                     env={"DRIFTWELL_KEY": str(labs.pool), "DRIFTWELL_CA": str(labs.pool / "keys/pool.pem")})


def test_a_signed_read_counts_only_on_the_server_to_which_it_was_sent(tmp_path):
    def status_at_d(header):
        connection = http.client.HTTPSConnection(labs.host("d"), port, timeout=30,
                                                 context=ssl.create_default_context(cafile=labs.pool / "keys/pool.pem"))
        connection.request("GET", target, headers={"Authorization": header, "Connection": "close"})
        with connection.getresponse() as response:
            return response.status

    with pool_of(tmp_path, "abc", names_hosts=True) as labs:
        port = start_with_https(labs, "d", labs.invite("d"))
        as_operator(labs, f"https://{labs.host('d')}:{port}", "token", "ada")
        with agreeable_server(labs, "c", 0, tls=True) as thief:
            as_operator(labs, f"https://{labs.host('c')}:{thief.server_port}", "token", check=False)
        target, stolen = thief.requests[0], thief.credentials[0]
        assert stolen.startswith("Signed @pool ")
        assert status_at_d(authorization(labs.pool, "GET", target)) == 200
        assert status_at_d(stolen) == 401
        assert ask(labs.servers["a"].url + target, None, None, 30, authorization=stolen).status == 401


@needs_old_releases
def test_release_0_6_accepts_a_signature_that_names_it(tmp_path):
    with Consortium(tmp_path, "a") as labs:
        port = reserve_port()
        old = RELEASES["0.6"]
        driftwell("invite", "--pool", labs.pool, "--lab", "a", "--out", tmp_path / "a.invitation", binary=old)
        flags = labs.flags("a", tmp_path / "a.invitation")
        labs.launch("a", [old, "server", *flags, "--found", "--listen", f"0.0.0.0:{port}"])
        url = f"https://{labs.host('a')}:{port}"
        wait_until(lambda: "founder" in as_operator(labs, url, "token", check=False).stdout, "the list of tokens")
