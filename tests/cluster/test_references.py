"""A reference lets the holder of an expired invitation connect. That must not undo a revocation."""

import time

import pytest
from cryptography.hazmat.primitives import serialization

from support import hostile
from support.hostile import HostileMember, mint_credentials, pb
from support.program import wait_until
from support.stored_steps import pool_of


def key_of(labs, name):
    return serialization.load_pem_private_key((labs.folder / f"{name}.credentials/server.key").read_bytes(), None)


def test_a_revoked_server_cannot_use_its_references_under_another_name(tmp_path, monkeypatch):
    with pool_of(tmp_path, "abcx") as labs:
        file = tmp_path / "x.credentials/references"
        wait_until(file.exists, "references")
        references = pb.References.FromString(file.read_bytes())
        mint_credentials(labs, "y", labs.invite("x", "--expires", "0s"), key_of(labs, "x"))
        labs.operate("revoke", "server", "x")
        labs.servers.pop("x").kill()
        greet = hostile.send_greeting

        def greet_with_references(connection, greeting):
            greeting.references.CopyFrom(references)
            greet(connection, greeting)

        monkeypatch.setattr(hostile, "send_greeting", greet_with_references)
        time.sleep(1.1)  # Deadlines are in whole seconds.
        with pytest.raises(ConnectionRefusedError, match="expired"), HostileMember(labs, "y", "a"):
            pass


def test_a_member_rejoins_after_all_others_have_been_replaced_twice(tmp_path):
    lifetime_s = 15

    def has_chain(name):
        file = tmp_path / f"{name}.credentials/references"
        return file.exists() and len(pb.References.FromString(file.read_bytes()).chain) > 0

    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("leave", "d")
        labs.servers["d"].wait()
        for old, new in ("abc", "efg"), ("efg", "hij"):
            for name in new:
                labs.start(name, labs.invite(name, "--expires", f"{lifetime_s}s"))
                expired = time.monotonic() + lifetime_s + 1
                wait_until(lambda: has_chain(name), f"the references of {name}")
            for name in old:
                labs.operate("remove", name)
                labs.servers.pop(name).kill()
        time.sleep(max(0, expired - time.monotonic()))
        labs.servers["d"].start()
        wait_until(lambda: labs.request_succeeds("d", "/v1/runs?current=1"), "d to rejoin")
