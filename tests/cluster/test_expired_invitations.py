"""An invitation that has expired enrols nobody, and its servers go on as members."""

import hashlib
import json
import time

from cryptography.hazmat.primitives import serialization

from support.consortium import HTTP_PORT, PEER_PORT
from support.hostile import (HONEST, HOSTILE, HostileMember, mint_credentials, pool_with_hostile_lab, require_whole_pool,
                             sign_enrolment)
from support.hostile_leader import hostile_leader
from support.program import wait_until
from support.stored_steps import get_json, pool_of


def enrol(labs, config, name, invitation):
    mint_credentials(labs, name, invitation)
    key = serialization.load_pem_private_key((labs.folder / f"{name}.credentials/server.key").read_bytes(), None)
    point = key.public_key().public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)
    config.lab_certificates.append(json.loads(invitation.read_text())["lab_certificate"].encode())
    server = {"name": name, "lab": HOSTILE, "machine": name, "address": f"{labs.host(name)}:{PEER_PORT}", "threads": 1,
              "url": f"http://{labs.host(name)}:{HTTP_PORT}", "credential": hashlib.sha256(point).digest()[:16]}
    member = config.members.add(server=server, enrolment={"certificate_index": len(config.lab_certificates) - 1})
    sign_enrolment(labs, config, member)


def test_a_stolen_member_that_leads_cannot_enrol_another(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        invitation = labs.invite(HOSTILE, "--expires", "0s")
        time.sleep(5)  # An enrolment may take three seconds to reach a server.
        labs.advance()
        with hostile_leader(labs) as leader:
            enrol(labs, leader.config, "y", invitation)
            leader.commit()
        labs.operate("revoke", "server", HOSTILE)
        assert {member["server"]["name"] for member in get_json(labs, "/v1/admin/config")["members"]} == set(HONEST)
        require_whole_pool(labs)


def test_a_server_without_a_leader_does_not_listen_to_an_outsider(tmp_path):
    def verdict():
        try:
            with HostileMember(labs, HOSTILE, "c"):
                return "welcome"
        except OSError as error:
            return "expired" in str(error) and "refused"

    with pool_of(tmp_path, "abc") as labs:
        mint_credentials(labs, HOSTILE, labs.invite(HOSTILE, "--expires", "0s"))
        time.sleep(1.1)
        for server in labs.servers.values():
            server.kill()
        labs.servers["c"].start()
        assert wait_until(verdict, "c to listen") == "refused"


def test_a_server_that_was_away_follows_members_whose_invitations_have_expired_since(tmp_path):
    lifetime_s = 15
    with pool_of(tmp_path, "abc") as labs:
        labs.servers["c"].kill()
        deadline = time.monotonic() + lifetime_s
        for name in "def":
            labs.start(name, labs.invite(name, "--expires", f"{lifetime_s}s"))
        wait_until(lambda: [labs.states().get(name) for name in "def"] == ["idle"] * 3, "the newcomers")
        labs.operate("submit", "--ic", "plummer:n=2000")
        labs.advance()
        time.sleep(max(0, deadline + 5 - time.monotonic()))
        labs.servers["c"].start()
        wait_until(lambda: labs.states()["c"] == "working", "c to work")
