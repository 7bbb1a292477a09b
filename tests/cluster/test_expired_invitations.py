"""An invitation that has expired enrols nobody, and its servers go on as members."""

import contextlib
import signal
import time

import pytest

from support.consortium import Consortium
from support.hostile import (HONEST, HOSTILE, IC, HostileMember, links_to, mint_credentials, pool_with_hostile_lab,
                             require_whole_pool)
from support.hostile_leader import HostileLeader, enrol, hostile_leader, start_on_an_empty_disk
from support.program import wait_until
from support.restores import LACKS, restored_founders, send, start, status_of
from support.stored_steps import get_json, pool_of


@pytest.fixture
def labs(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as consortium:
        yield consortium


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


def test_servers_that_have_just_started_accept_no_enrolment_with_an_expired_invitation(labs):
    def all_listen():
        try:
            with links_to(labs, HONEST, handlers={}):
                return True
        except OSError:
            return False

    invitation = labs.invite(HOSTILE, "--expires", "0s")
    time.sleep(5)  # An enrolment may take three seconds to reach a server.
    labs.advance()
    for server in labs.servers.values():
        server.kill()
    for server in labs.servers.values():
        server.start()
    wait_until(all_listen, "the servers to listen")
    with links_to(labs, HONEST, handlers={}) as links:
        leader = HostileLeader(links)
        enrol(labs, leader.config, "y", invitation)
        leader.commit()
    # The hostile member is absent, so after this outage the others need the operator's word.
    wait_until(lambda: labs.status().get("leader") in list(HONEST) or labs.operate("trust-disks", check=False).returncode == 0,
               "an honest leader")
    labs.operate("revoke", "server", HOSTILE)
    assert "y" not in [member["server"]["name"] for member in get_json(labs, "/v1/admin/config")["members"]]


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


def test_a_server_that_was_away_forms_a_majority_with_members_whose_invitations_have_expired_since(tmp_path):
    lifetime_s = 15
    with pool_of(tmp_path, "abc") as labs:
        labs.servers["c"].kill()
        for name in "def":
            labs.start(name, labs.invite(name, "--expires", f"{lifetime_s}s"))
        deadline = time.monotonic() + lifetime_s
        wait_until(lambda: [labs.states().get(name) for name in "def"] == ["idle"] * 3, "the newcomers")
        time.sleep(max(0, deadline + 1 - time.monotonic()))
        for name in "ab":
            labs.servers.pop(name).kill()
        labs.servers["c"].start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: labs.states().get("c") == "idle", "c to take part", 30)
        assert labs.states().get("c") == "idle"


def test_a_fork_also_ends_when_the_invitations_of_the_others_have_expired(tmp_path):
    with restored_founders(tmp_path, "ab", "ab", "--expires", "15s", timeout_s=20) as labs:
        time.sleep(15)
        send(labs, "cde", signal.SIGSTOP)
        start(labs, "ab")
        wait_until(lambda: labs.request_succeeds("a", "/v1/admin/config"), "the restored servers to lead", 20)
        send(labs, "cde", signal.SIGCONT)
        time.sleep(15)
        assert any(LACKS in alert for alert in status_of(labs, "c").get("alerts", []))
        for name in "ab":
            wait_until(lambda: status_of(labs, name).get("step") == 20, f"{name} to rejoin the true pool", 60)


def test_a_pool_whose_invitations_have_all_expired_outlasts_a_failover_an_outage_and_removals(tmp_path):
    """Every pool is in this state after its first days."""
    def leader():
        return wait_until(lambda: labs.status().get("leader"), "a leader")

    lifetime_s = 20
    names = list("abcd")
    with Consortium(tmp_path, "abc") as labs:
        for name in names:
            labs.start(name, labs.invite(name, "--expires", f"{lifetime_s}s"), *(["--found"] if name == "a" else []))
        deadline = time.monotonic() + lifetime_s
        labs.wait_for_members(*names)
        labs.operate("submit", "--ic", IC)
        time.sleep(max(0, deadline + 1 - time.monotonic()))

        failed = labs.servers[leader()]
        failed.kill()
        labs.advance(20)
        start_on_an_empty_disk(failed)
        labs.wait_for_members(*names)

        for server in labs.servers.values():
            server.kill()
        for server in labs.servers.values():
            server.start()
        labs.wait_for_members(*names)

        while len(names) > 2:
            removed = leader()
            labs.operate("remove", removed)
            names.remove(removed)
            labs.wait_for_members(*names)
            labs.advance(20)
