"""A server with an empty disk should not list a member that has enrolled with an expired invitation."""

import contextlib
import json
import signal
import time

from support.hostile import HONEST, HOSTILE, HostileMember, links_to, pool_with_hostile_lab
from support.hostile_leader import HostileLeader, enrol, start_on_an_empty_disk
from support.known_issue import known_issue
from support.program import wait_until


def test_a_server_with_an_empty_disk_refuses_a_late_enrolment(tmp_path):
    def link_to_e():
        with contextlib.suppress(OSError):
            return HostileMember(labs, HOSTILE, "e", handlers={})

    def members_of_e():
        report = json.loads(labs.signed_request("e", "/v1/admin/access").body)
        return [member["name"] for member in report.get("members", [])]

    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        invitation = labs.invite(HOSTILE, "--expires", "0s")
        time.sleep(5)  # An enrolment may take three seconds to reach a server.
        with links_to(labs, HONEST[:-1], handlers={}) as links:
            leader = HostileLeader(links)
            history = leader.commits
            enrol(labs, leader.config, "y", invitation)
            for name in HONEST[:-1]:
                labs.servers[name].signal(signal.SIGSTOP)  # Or an honest leader might reach e first.
            start_on_an_empty_disk(labs.servers["e"])
            with wait_until(link_to_e, "e to listen") as link:
                leader.links = {"e": link}
                leader.take_over()
                leader.commit(history, history_end=history[-1].step + 1)
                members = wait_until(members_of_e, "e to learn the members")
        with known_issue("smaller-holes-in-trust"):
            assert "y" not in members
