"""After a revocation, a token should not be kept from pinning by pins that it never asked for."""

from support.hostile import HONEST, HOSTILE, IC
from support.hostile_leader import hostile_leader
from support.program import wait_until
from support.stored_steps import get_json, pool_of, wait_for_step

MOST_PINS = 32


def test_invented_pins_of_a_true_token_end_with_the_revocation(tmp_path):
    with pool_of(tmp_path, HONEST + HOSTILE) as labs:
        labs.servers.pop(HOSTILE).kill()
        labs.operate("submit", "--ic", IC, "--keep-every", 1, "--steps", MOST_PINS)
        wait_for_step(labs, MOST_PINS)
        with hostile_leader(labs) as leader:
            retention = leader.config.retention
            for step in range(MOST_PINS):
                retention.holds.add(reason="PIN", owner="founder", run=leader.run.id, first=step, last=step, copies=2,
                                    expires_ms=retention.clock_ms + 3_600_000)
            leader.commit()
        labs.operate("revoke", "lab", HOSTILE)
        assert labs.request("a", f"/v1/steps/{MOST_PINS}/pin", b"").status == 200


def test_pins_that_no_token_can_have_asked_for_end_with_the_revocation(tmp_path):
    with pool_of(tmp_path, HONEST + HOSTILE) as labs:
        labs.servers.pop(HOSTILE).kill()
        hour_ms = 3_600_000
        labs.operate("submit", "--ic", IC, "--keep-every", 1, "--steps", 3)
        wait_for_step(labs, 3)
        wait_until(lambda: labs.request("a", "/v1/steps/3/pin?seconds=3600", b"").status == 200, "a pin")
        with hostile_leader(labs) as leader:
            for reason, owner in ("PIN", "nobody"), ("PIN", "founder"), ("PIN", ""), ("UNPINNED", ""):
                leader.config.retention.holds.add(reason=reason, owner=owner, run=leader.run.id, first=1, last=1,
                                                  expires_ms=leader.config.retention.clock_ms + 20 * hour_ms)
            leader.commit()
        labs.operate("revoke", "lab", HOSTILE)
        retention = get_json(labs, "/v1/admin/config?current=1")["retention"]
        pins = [hold for hold in retention["holds"] if hold.get("reason") in ("PIN", "UNPINNED")]
        assert {hold["owner"] for hold in pins if "owner" in hold} == {"founder"}
        assert max(int(hold["expires_ms"]) for hold in pins) < int(retention["clock_ms"]) + 1.1 * hour_ms
        assert ("3", "founder") in [(hold.get("first"), hold.get("owner")) for hold in pins]
