"""A hostile member must not be able to make a working server exit."""

import contextlib
import socket
import ssl
import threading
import time
import types

import pytest

from support.consortium import PEER_PORT
from support.hostile import mint_credentials, pb, read_greeting, send_greeting, tls_context
from support.stored_steps import pool_of


@contextlib.contextmanager
def listening(host, context, **fields):
    listener = socket.create_server((host, PEER_PORT))

    def answer(connection):
        with contextlib.suppress(OSError), context.wrap_socket(connection, server_side=True) as link:
            theirs = read_greeting(link)
            send_greeting(link, pb.Greeting(pool=theirs.pool, wire_version=theirs.wire_version, address=f"{host}:{PEER_PORT}",
                                            **{key: value(theirs.name) for key, value in fields.items()}))
            link.recv(1)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=answer, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    try:
        yield
    finally:
        listener.shutdown(socket.SHUT_RDWR)
        listener.close()


@pytest.mark.parametrize("has_their_invitations", [False, True])
def test_a_hostile_member_makes_no_server_exit(tmp_path, has_their_invitations):
    with pool_of(tmp_path, "abcx") as labs, contextlib.ExitStack() as listeners:
        labs.operate("submit", "--ic", "plummer:n=300,seed=1")
        labs.advance()
        thief = types.SimpleNamespace(folder=tmp_path / "thief")
        thief.folder.mkdir()
        for name in "abc":
            mint_credentials(thief, name, tmp_path / f"{name if has_their_invitations else 'x'}.invitation")
            listeners.enter_context(listening(labs.host(f"fake-{name}"), tls_context(thief, name, ssl.PROTOCOL_TLS_SERVER),
                                              name=lambda caller: caller, last_epoch=lambda _: 2**62))
        labs.servers.pop("x").kill()
        listeners.enter_context(listening(
            labs.host("x"), tls_context(labs, "x", ssl.PROTOCOL_TLS_SERVER), name=lambda _: "x",
            refusal=lambda caller: f"its name is in use at {labs.host(f'fake-{caller}')}:{PEER_PORT}"))
        time.sleep(8)
        exited = {name: (server.wait(), labs.log(name).read_text().splitlines()[-1])
                  for name, server in labs.servers.items() if not server.alive()}
        assert not exited, str(exited)
