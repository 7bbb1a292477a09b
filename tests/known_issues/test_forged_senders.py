"""A server should not act on a message in the name of a member that never sent it."""

import contextlib

from support.hostile import HONEST, HOSTILE, HostileMember, pb, pool_with_hostile_lab, server_id
from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import status_of


def test_the_leader_takes_no_wish_to_leave_from_another_member(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        leader = status_of(labs)["leader"]
        victim = next(name for name in HONEST if name != leader)

        def is_believed():
            return f'{{drain: "{victim}"}} came from {victim} ' in labs.log(leader).read_text()

        with HostileMember(labs, HOSTILE, leader) as link, contextlib.suppress(TimeoutError):
            link.call("METHOD_COMMAND", pb.Request(id=1, command={"drain": victim}), origin=server_id(victim))
            wait_until(is_believed, "the leader to take it", 20)
        with known_issue("member-speaks-as-another"):
            assert not is_believed()
