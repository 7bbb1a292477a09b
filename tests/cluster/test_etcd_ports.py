"""Only the present voters reach a voter's etcd."""

import contextlib
import http.client
import socket

import pytest
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from support.consortium import PEER_PORT
from support.hostile import HOSTILE, mint_credentials, pb, tls_context
from support.program import wait_until
from support.stored_steps import get_json, pool_of

NAMES = "abc"
MAX_STRANGERS = 64


@pytest.fixture
def labs(tmp_path):
    with pool_of(tmp_path, NAMES) as consortium:
        consortium.operate("submit", "--ic", "plummer:n=2000", "--steps", 5)
        consortium.advance(0)
        yield consortium


def etcd_port(labs):
    def settled():
        config = get_json(labs, "/v1/admin/config")
        return len(config.get("etcd_cluster", {}).get("voters", [])) == len(NAMES) and config["etcd_cluster"]
    return PEER_PORT + 1 + wait_until(settled, "a full etcd cluster").get("slot", 0)


def is_answered(connection):
    with contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", "/version")
        return b"etcdserver" in connection.getresponse().read()
    return False


def call_as(labs, name):
    return http.client.HTTPSConnection(labs.host("a"), etcd_port(labs), context=tls_context(labs, name), timeout=10)


def signed_revocation(labs, lab):
    key = serialization.load_pem_private_key((labs.pool / "keys/pool.key").read_bytes(), None)
    record = pb.AccessRecord(kind="LAB", name=lab, serial=1, revoked=True).SerializeToString()
    text = f"driftwell access record\n{get_json(labs, '/v1/admin/config')['pool']}\n".encode() + record
    return pb.SignedRecord(record=record, signature=key.sign(text, ec.ECDSA(hashes.SHA256()))).SerializeToString()


def test_an_invitation_is_not_enough(labs):
    mint_credentials(labs, HOSTILE, labs.invite(HOSTILE))
    wait_until(lambda: is_answered(call_as(labs, "c")), "etcd to answer a voter")
    assert not is_answered(call_as(labs, HOSTILE))


def test_a_revocation_ends_open_connections_even_without_a_leader(labs):
    connection = wait_until(lambda: is_answered(opened := call_as(labs, "c")) and opened, "etcd to answer a voter")
    record = signed_revocation(labs, "c")
    for name in "bc":
        labs.servers[name].kill()  # So nobody replaces the etcd cluster.
    assert is_answered(connection)
    assert labs.signed_request("a", "/v1/admin/access", record).status == 200
    wait_until(lambda: not is_answered(connection), "the connection to end")


def test_strangers_hold_few_connections(labs):
    def is_open(connection):
        try:
            return connection.recv(1, socket.MSG_DONTWAIT) != b""
        except BlockingIOError:
            return True
        except ConnectionError:
            return False

    address = labs.host("a"), etcd_port(labs)
    wait_until(lambda: is_answered(call_as(labs, "c")), "etcd to answer a voter")
    with contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(socket.create_connection(address)) for _ in range(4 * MAX_STRANGERS)]
        assert is_answered(call_as(labs, "c"))  # So the earlier calls have all been accepted.
        assert sum(map(is_open, strangers)) <= MAX_STRANGERS
