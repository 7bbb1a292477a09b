"""Every port of a live pool turns strangers away, and the run is none the worse."""

import concurrent.futures
import contextlib
import datetime
import json
import random
import re
import socket
import ssl
import struct
import time
import urllib.request

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from support.addresses import reserve_port
from support.consortium import HTTP_PORT, PEER_PORT, Consortium
from support.program import TIMEOUT_S, ROOT, wait_until
from support.signing import authorization

IC = "merger:n=3000,seed=9"
WIRE_VERSION = int(re.search(r"kWireVersion = (\d+)", (ROOT / "src/platform/network/wire_version.h").read_text())[1])


@pytest.fixture
def labs(tmp_path, reference):
    with Consortium(tmp_path, ["a", "b", "c"]) as consortium:
        for name, lab in zip("abc", ["north", "south", "east"]):
            consortium.start(name, consortium.invite(lab), *(["--found"] if name == "a" else []))
        consortium.wait_for_members("a", "b", "c")
        consortium.operate("submit", "--ic", IC)
        consortium.advance()
        yield consortium
        consortium.advance()
        assert all(consortium.servers[name].alive() for name in "abc")
        consortium.assert_digests(lambda steps: reference(IC, steps))


def with_length(payload):
    return struct.pack("<I", len(payload)) + payload


def greeting(labs, name, wire_version):
    """What that server would open a link with: a Greeting of proto/trust.proto, packed by hand."""
    pool = int(json.loads(labs.request("a", "/v1/admin/config").body)["pool"])
    return with_length(struct.pack("<BB", 1 << 3 | 2, len(name)) + name.encode()
                       + struct.pack("<BQBB", 4 << 3 | 1, pool, 6 << 3, wire_version))


def read_greeting(connection):
    with connection.makefile("rb", buffering=0) as answers:
        return answers.read(struct.unpack("<I", answers.read(4))[0])


def member_ports(labs):
    """Each server's port for other servers."""
    return [(labs.host(name), PEER_PORT) for name in "abc"]


def connect(address, identity=None):
    """`identity` is the files of a chain and its key."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if identity:
        context.load_cert_chain(*identity)
    return context.wrap_socket(socket.create_connection(address, TIMEOUT_S))


def is_answered(address, identity):
    question = with_length(b"") if address[1] == PEER_PORT else b"GET /version HTTP/1.0\r\n\r\n"
    with contextlib.suppress(ssl.SSLError, ConnectionError), connect(address, identity) as connection:
        connection.sendall(question)
        return connection.recv(1) != b""
    return False


def identity_of(labs, name):
    folder = labs.folder / f"{name}.credentials"
    return folder / "server.pem", folder / "server.key"


def resigned(labs, name, days_left):
    """That server's identity, with a certificate that differs only in its dates."""
    chain, key = identity_of(labs, name)
    invitation = json.loads((chain.parent / "invitation.json").read_text())
    old = x509.load_pem_x509_certificate(chain.read_bytes())
    expires = datetime.datetime.utcnow() + datetime.timedelta(days=days_left)
    builder = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), old.serial_number,
                                      expires - datetime.timedelta(days=30), expires, list(old.extensions))
    new = builder.sign(serialization.load_pem_private_key(invitation["lab_key"].encode(), None), hashes.SHA256())
    file = labs.folder / f"{days_left}.pem"
    file.write_bytes(new.public_bytes(serialization.Encoding.PEM) + invitation["lab_certificate"].encode())
    return file, key


def wait_for_hangup(connection, drip=b""):
    """Keeps sending `drip` until the other side closes the connection. Fails if it never does."""
    deadline = time.monotonic() + TIMEOUT_S
    connection.settimeout(0.5)
    with connection, contextlib.suppress(ConnectionError, ssl.SSLError):
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                connection.sendall(drip)
                if not connection.recv(1 << 16):
                    return
        pytest.fail(f"{connection.getpeername()} never hung up")


def test_missing_foreign_and_expired_certificates(labs, tmp_path):
    with Consortium(tmp_path / "other", ["x"]) as other:
        # It even has a member's name and lab, and knows where the pool is.
        other.start("c", other.invite("east"), "--seed", f"a={labs.host('a')}:{PEER_PORT}")
        wait_until(lambda: "another pool" in other.log("c").read_text(), "the stranger to learn why")
        for address in member_ports(labs):
            assert is_answered(address, resigned(labs, "c", days_left=1))
            assert not is_answered(address, resigned(labs, "c", days_left=-1))
            assert not is_answered(address, identity_of(other, "c"))
            assert not is_answered(address, None)


def test_certificates_renew_themselves_on_every_port(tmp_path, reference):
    def expiry(address):
        """Of the certificate that is shown there."""
        with connect(address, identity_of(labs, "c")) as connection:
            return x509.load_der_x509_certificate(connection.getpeercert(binary_form=True)).not_valid_after

    https_port = reserve_port()
    with Consortium(tmp_path, ["a", "b", "c"]) as labs:
        flags = {"a": ["--found"], "b": [], "c": ["--listen", f"0.0.0.0:{https_port}"]}
        for name in "abc":
            labs.start(name, labs.invite(name), "--certificate-lifetime", "10s", *flags[name])
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", IC)
        ports = [*member_ports(labs), (labs.host("c"), https_port)]
        first_ones_expire = max(map(expiry, ports))
        wait_until(lambda: datetime.datetime.utcnow() > first_ones_expire, "the first certificates to expire")
        wait_until(lambda: min(map(expiry, ports)) > first_ones_expire, "new certificates")

        # Open links outlast their certificates, but a server that restarts needs new ones.
        labs.servers["b"].kill()
        labs.servers["b"].start()
        wait_until(lambda: labs.request_succeeds("b", "/v1/admin/config"), "it to be taken in")
        labs.servers["c"].kill()
        labs.advance(10)
        labs.assert_digests(lambda steps: reference(IC, steps))


def test_an_expired_invitation_and_a_stolen_name(labs):
    late = labs.start("late", labs.invite("west", "--expires", "0s"))
    thief = labs.start("thief", labs.invite("thieves"))
    labs.wait_for_members("a", "b", "c", "thief")
    labs.operate("remove", "thief")
    thief.wait()
    thief.command[thief.command.index("--name") + 1] = "c"
    thief.start()
    assert late.wait() == 2 and "invitation has expired" in labs.log("late").read_text()
    assert thief.wait() == 2 and "enrolled in the lab east" in labs.log("thief").read_text()
    labs.wait_for_members("a", "b", "c")


@pytest.mark.parametrize("kind, name", [("server", "d"), ("lab", "west")])
def test_revocation_cuts_off_a_running_server(labs, kind, name):
    revoked = labs.start("d", labs.invite("west"))
    labs.wait_for_members(*"abcd")
    labs.operate("revoke", kind, name)
    revoked.wait()
    labs.wait_for_members(*"abc")

    revoked.start()
    assert revoked.wait() == 2 and "revoked" in labs.log("d").read_text()

    labs.operate("revoke", kind, name, "--undo")
    revoked.start()
    labs.wait_for_members(*"abcd")


def test_tokens(labs):
    researcher = labs.operate("token", "ada").stdout.strip()
    assert labs.operate("token").stdout.split() == ["ada", "founder"]
    for name in "abc":
        wait_until(lambda: labs.request(name, "/v1/status", token=researcher).status == 200, "the token to spread")
        for path, body in [("commands", b'{"set_state": "STOPPED"}'), ("slices", b"x"), ("config", None)]:
            assert labs.request(name, f"/v1/admin/{path}", body, token=researcher).status == 403
            assert labs.request(name, f"/v1/admin/{path}", body, token="founder.00").status == 401
        assert labs.request(name, "/metrics", token="wrong").status == 401
        assert labs.signed_request(name, "/v1/admin/commands", b"{nonsense").status == 400
        assert labs.signed_request(name, "/v1/admin/slices", b"nonsense").status == 400

    labs.operate("revoke", "token", "ada")
    for name in "abc":
        wait_until(lambda: labs.request(name, "/v1/status", token=researcher).status == 401, "the revocation")
    assert labs.operate("revoke", "token", "nobody", check=False).returncode == 2


def test_http_is_encrypted_off_loopback(labs):
    port = reserve_port()
    labs.start("d", labs.invite("west"), "--listen", f"0.0.0.0:{port}")
    labs.wait_for_members(*"abcd")
    labs.operate("status")
    trust = ssl.create_default_context(cafile=labs.pool / "keys/pool.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    opener.addheaders = [("Authorization", f"Bearer {labs.token}")]
    assert opener.open(f"https://{labs.host('d')}:{port}/metrics").status == 200
    with pytest.raises(OSError):
        opener.open(f"http://{labs.host('d')}:{port}/metrics")


def test_random_oversized_and_endless_requests(labs):
    http = (labs.host("a"), HTTP_PORT)
    ports = member_ports(labs)
    chance = random.Random(1)
    attacks = []
    for address in [*ports, http]:
        for size in (10, 1000, 100_000):
            attacks.append((socket.create_connection(address), chance.randbytes(size)))
        attacks.append((socket.create_connection(address), b""))

    head = f"POST /v1/tracks HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {labs.token}\r\n".encode()
    signature = authorization(labs.pool, "POST", "/v1/admin/commands")
    signed_head = f"POST /v1/admin/commands HTTP/1.1\r\nHost: a\r\nAuthorization: {signature}\r\n".encode()
    for start in (head, signed_head):
        for rest, drip in [(b"", b"X"), (b"X: ", b"x" * 100_000), (b"Content-Length: 9999999999\r\n\r\n", b"x")]:
            attacks.append((socket.create_connection(http), drip))
            attacks[-1][0].sendall(start + rest)
    # A member's certificate gets past TLS, but no further.
    for address in ports:
        attacks.append((connect(address, identity_of(labs, "c")), chance.randbytes(1000)))

    with concurrent.futures.ThreadPoolExecutor(len(attacks)) as threads:
        hangups = [threads.submit(wait_for_hangup, *attack) for attack in attacks]
        labs.advance()
        for hangup in hangups:
            hangup.result()


@pytest.mark.parametrize("size", [100, 300_000])
def test_a_member_that_sends_a_senseless_or_oversized_greeting_is_cut_off(labs, size):
    with connect((labs.host("a"), PEER_PORT), identity_of(labs, "c")) as connection:
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            connection.sendall(with_length(b"\xff" * size))
            assert connection.recv(1) == b""


@pytest.mark.parametrize("lane, piece_bytes, body_bytes", [(9, 1, 1), (0, 300_000, 300_000), (0, 1, 2**32 - 1)],
                         ids=["no such lane", "oversized piece", "oversized packet"])
def test_a_member_that_sends_a_senseless_or_oversized_frame_is_cut_off(labs, lane, piece_bytes, body_bytes):
    with connect((labs.host("a"), PEER_PORT), identity_of(labs, "c")) as connection:
        connection.sendall(greeting(labs, "c", WIRE_VERSION))
        read_greeting(connection)
        connection.sendall(struct.pack("<4B3I", lane, 1, 1, 0, piece_bytes, 0, body_bytes))
        wait_for_hangup(connection)
    wait_until(lambda: "cut off c: " in labs.log("a").read_text(), "the reason to be logged")


def test_a_member_with_another_wire_version_is_told_why_it_is_refused(labs):
    reason = f"c speaks version {WIRE_VERSION + 1} of the servers' protocol and a version {WIRE_VERSION}"
    with connect((labs.host("a"), PEER_PORT), identity_of(labs, "c")) as connection:
        connection.sendall(greeting(labs, "c", WIRE_VERSION + 1))
        assert reason.encode() in read_greeting(connection)
        wait_for_hangup(connection, bytes(16))
    assert reason in labs.log("a").read_text()
