"""An invitation that lists no hosts is valid for none, and the operator's commands certify each server's own."""

import contextlib
import json
import shutil
import socket
import ssl
import threading

import pytest

from support.addresses import reserve_port
from support.consortium import Consortium
from support.hostile import tls_context
from support.impostor import can_pose_as
from support.program import BINARY, driftwell, wait_until
from support.stored_steps import pool_of


def test_a_lab_cannot_pose_as_another_labs_host(tmp_path):
    with Consortium(tmp_path, "a") as labs:
        labs.start("a", labs.invite("east"), "--found")
        labs.wait_for_members("a")
        port = reserve_port()
        labs.start("x", labs.invite("west"), "--url", f"https://{labs.host('a')}:{port}", "--listen", f"0.0.0.0:{port}")
        connection = wait_until(lambda: connect(labs.host("x"), port), "the impostor to listen", 30)
        client = ssl.create_default_context(cafile=labs.pool / "keys/pool.pem")
        with connection:
            assert not accepts(client, connection, labs.host("a"))


def test_a_lab_cannot_pose_as_the_host_of_a_lab_that_joined_later(tmp_path):
    with Consortium(tmp_path, "a") as labs:
        west = labs.invite("west")
        labs.start("a", labs.invite("east"), "--found")
        labs.wait_for_members("a")
        for host in labs.host("a"), "10.1.0.1", "fd00::1", "east.example", "node1", "localhost":
            assert not can_pose_as(labs, west, host)


@pytest.mark.parametrize("command", [["status"], ["token", "ada"], ["submit", "--ic", "plummer:n=100", "--steps", 1]],
                         ids=lambda words: words[0])
def test_the_operators_command_certifies_a_servers_own_host_and_no_other(tmp_path, command):
    with pool_of(tmp_path, "abc") as labs:
        port = start_with_https(labs, "d", labs.invite("west"))
        assert not is_accepted(labs, labs.host("d"), port)
        assert "driftwell status" in labs.log("d").read_text()
        labs.operate(*command)
        assert is_accepted(labs, labs.host("d"), port)
        certified = with_host_certificate(labs, "d")
        assert [name for name in "abcde" if can_pose_as(labs, certified, labs.host(name))] == ["d"]

        labs.servers["d"].kill()
        labs.servers["d"].start()
        assert is_accepted(labs, labs.host("d"), port)


def test_a_copy_of_the_folder_from_before_the_invitation_certifies_the_host_too(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        copy = shutil.copytree(labs.pool, tmp_path / "backup")
        port = start_with_https(labs, "d", labs.invite("west"))
        driftwell("token", "--pool", copy, "ada")
        assert is_accepted(labs, labs.host("d"), port)


def test_a_host_is_certified_again_for_a_new_invitation_by_any_command_that_goes_there(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        port = start_with_https(labs, "d", labs.invite("west"))
        labs.operate("status")
        labs.servers["d"].kill()
        labs.invite("west")
        labs.servers["d"].start()
        assert not is_accepted(labs, labs.host("d"), port)
        driftwell("runs", "--pool", f"https://{labs.host('d')}:{port}",
                  env={"DRIFTWELL_KEY": str(labs.pool), "DRIFTWELL_CA": str(labs.pool / "keys/pool.pem")})
        assert is_accepted(labs, labs.host("d"), port)


def test_a_certified_name_does_not_include_the_names_below_it(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        port = start_with_https(labs, "d", labs.invite("west"), "localhost")
        labs.operate("status")
        assert is_accepted(labs, "localhost", port) and is_accepted(labs, labs.host("d"), port)
        assert not can_pose_as(labs, with_host_certificate(labs, "d"), "east.localhost")


def test_a_url_below_the_host_of_the_servers_address_is_certified(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        peer_port, port = reserve_port(following=3), reserve_port()
        flags = labs.flags("d", labs.invite("west"))
        flags[flags.index("--address") + 1] = f"localhost:{peer_port}"
        flags += ["--listen", f"0.0.0.0:{port}", "--url", f"https://data.localhost:{port}"]
        labs.launch("d", [BINARY, "server", *flags])
        labs.wait_for_members(*"abcd")
        labs.operate("status")
        with connect("localhost", port) as connection:
            assert accepts(ssl.create_default_context(cafile=labs.pool / "keys/pool.pem"), connection, "data.localhost")


def test_a_lab_that_answers_at_another_labs_host_gets_no_certificate_for_it(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        host = labs.host("d")
        start_with_https(labs, "d", labs.invite("east"))
        labs.operate("status")
        port = start_with_https(labs, "x", labs.invite("west"), host)
        assert "both claim" in labs.operate("status").stderr and not is_accepted(labs, host, port)
        labs.operate("remove", "d")
        assert "both claim" in labs.operate("status").stderr and not is_accepted(labs, host, port)
        labs.operate("revoke", "lab", "east")
        labs.operate("status")
        assert is_accepted(labs, host, port)


def test_a_lab_gets_no_host_that_a_member_without_a_certificate_uses(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        port = start_with_https(labs, "x", labs.invite("west"), labs.host("a"))
        assert "both claim" in labs.operate("status").stderr and not is_accepted(labs, labs.host("a"), port)


def test_a_lab_cannot_stop_its_revocation_by_claiming_the_host_of_the_only_seed(tmp_path):
    with Consortium(tmp_path, "a") as labs:
        port = start_with_https(labs, "a", labs.invite("a"), None, "--found", "--listen", labs.host("a"))
        folder = json.loads((labs.pool / "pool.json").read_text())
        folder["seeds"][0]["url"] = f"https://{labs.host('a')}:{port}"
        (labs.pool / "pool.json").write_text(json.dumps(folder))
        labs.start("b", labs.invite("b"))
        start_with_https(labs, "x", labs.invite("x"), labs.host("a"))
        labs.operate("revoke", "lab", "x")
        assert is_accepted(labs, labs.host("a"), port)
        labs.wait_for_members("a", "b")


def test_a_member_with_an_endless_answer_does_not_hold_up_the_status(tmp_path):
    def answer_for_ever():
        while not has_ended.is_set():
            with contextlib.suppress(OSError), context.wrap_socket(listener.accept()[0], server_side=True) as client:
                requests.append(client.recv(4))
                client.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n")
                while requests[-1] and not has_ended.wait(0.2):
                    client.sendall(b" ")

    with pool_of(tmp_path, "abc") as labs:
        port = start_with_https(labs, "x", labs.invite("x"))
        labs.servers.pop("x").kill()
        context, requests, has_ended = tls_context(labs, "x", ssl.PROTOCOL_TLS_SERVER), [], threading.Event()
        with socket.create_server((labs.host("x"), port)) as listener:
            listener.settimeout(0.2)
            threading.Thread(target=answer_for_ever, daemon=True).start()
            try:
                driftwell("status", "--pool", labs.pool, timeout_s=40)
            finally:
                has_ended.set()
        assert b"POST" in requests


def start_with_https(labs, name, invitation, host=None, *flags):
    """Returns the port, at which the server answers on every loopback address."""
    port = reserve_port()
    url = f"https://{host or labs.host(name)}:{port}"
    labs.start(name, invitation, "--listen", f"0.0.0.0:{port}", "--url", url, *flags)
    labs.wait_for_members(*labs.servers)
    return port


def is_accepted(labs, host, port):
    with wait_until(lambda: connect(host, port), "the server to listen", 30) as connection:
        return accepts(ssl.create_default_context(cafile=labs.pool / "keys/pool.pem"), connection, host)


def with_host_certificate(labs, name):
    """An invitation that the lab could make of all that this server has."""
    folder, file = labs.folder / f"{name}.credentials", labs.folder / "certified.invitation"
    invitation = json.loads((folder / "invitation.json").read_text())
    file.write_text(json.dumps({**invitation, "lab_certificate": (folder / "host-certificate.pem").read_text()}))
    return file


def connect(host, port):
    try:
        return socket.create_connection((host, port), 5)
    except OSError:
        return None


def accepts(client, connection, host):
    try:
        client.wrap_socket(connection, server_hostname=host).close()
    except ssl.SSLCertVerificationError:
        return False
    return True
