"""After a revocation, the pool should no longer hold the steps that only the hostile leader asked for."""

from support.hostile import HONEST, HOSTILE, IC
from support.hostile_leader import hostile_leader
from support.known_issue import known_issue
from support.stored_steps import get_json, pool_of, wait_for_step


def test_holds_that_look_like_those_of_an_earlier_revocation_end_with_the_revocation(tmp_path):
    with pool_of(tmp_path, HONEST + HOSTILE) as labs:
        labs.servers.pop(HOSTILE).kill()
        labs.operate("submit", "--ic", IC, "--steps", 40)
        wait_for_step(labs, 40)
        labs.operate("revoke", "lab", "another")
        with hostile_leader(labs) as leader:
            for step in range(1, 31):
                leader.config.retention.holds.add(reason="TRUSTED", run=leader.run.id, first=step, last=step,
                                                  expires_ms=leader.config.retention.clock_ms + 6 * 24 * 3_600_000)
            leader.commit()
        labs.operate("revoke", "lab", HOSTILE)
        holds = get_json(labs, "/v1/admin/config?current=1")["retention"].get("holds", [])
        with known_issue("revocation-leaves-work-to-do"):
            assert [hold["first"] for hold in holds if hold.get("reason") == "TRUSTED" and 0 < int(hold.get("first", 0)) < 31] == []
