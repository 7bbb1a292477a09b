"""A lab that was invited for certain hosts cannot pose as any other, even to a client that knows nothing of Driftwell."""

import contextlib

import pytest

from driftwell import connect
from support.agreeable_server import agreeable_server
from support.consortium import Consortium
from support.impostor import can_pose_as, impostors_context
from support.program import driftwell


@pytest.fixture
def labs(tmp_path):
    with Consortium(tmp_path, "abc") as consortium:
        yield consortium


@pytest.mark.parametrize("hosts, own, foreign", [
    ("west.example", ["west.example", "node.west.example"], ["east.example", "midwest.example", "10.1.0.1", "fd00::1"]),
    ("10.1.0.0/17,fd00::/64", ["10.1.127.1", "fd00::1"], ["10.1.128.1", "fd01::1", "west.example"]),
])
def test_a_certificate_is_valid_only_for_the_labs_hosts(labs, hosts, own, foreign):
    invitation = labs.invite("west", "--hosts", hosts)
    assert [host for host in own + foreign if can_pose_as(labs, invitation, host)] == own


def test_a_certificate_that_has_the_host_only_as_its_name_gets_no_token(labs):
    """OpenSSL applies no constraint to a common name without a dot."""
    context = impostors_context(labs, labs.invite("west", "--hosts", "west.example"), "localhost", in_common_name=True)
    labs._hosts["west"] = "127.0.0.1"
    ca = str(labs.pool / "keys/pool.pem")
    with agreeable_server(labs, "west", 0, tls=True, context=context) as server:
        url = f"https://localhost:{server.server_port}"
        driftwell("status", "--from", url, check=False, env={"DRIFTWELL_TOKEN": labs.token, "DRIFTWELL_CA": ca})
        with contextlib.suppress(Exception):
            connect(url, token=labs.token, ca=ca, patience_s=2)
        assert server.requests == []


def test_servers_work_on_their_labs_hosts_and_say_why_not_elsewhere(labs):
    for name in "abc":
        labs.start(name, labs.invite(name, "--hosts", labs.host(name)), *(["--found"] if name == "a" else []))
    labs.wait_for_members(*"abc")
    labs.operate("submit", "--ic", "plummer:n=300")
    labs.advance()
    refused = driftwell("server", *labs.flags("d", labs.invite("d", "--hosts", labs.host("a"))), check=False)
    assert refused.returncode == 2 and "not among the hosts" in refused.stderr
    examined = driftwell("doctor", *labs.flags("d", labs.folder / "d.invitation"), check=False)
    assert examined.returncode == 1 and "not among the hosts" in examined.stdout


@pytest.mark.parametrize("hosts", ["10.0.0.0/33", "a;b", "west.example/8"])
def test_nonsense_is_refused(labs, hosts):
    assert labs.operate("invite", "--lab", "west", "--out", labs.folder / "west", "--hosts", hosts, check=False).returncode == 2
