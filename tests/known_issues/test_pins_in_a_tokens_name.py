"""After a revocation, pins that no token has asked for should take no room."""

from support.hostile import HONEST, HOSTILE, IC
from support.hostile_leader import hostile_leader
from support.known_issue import known_issue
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
                retention.holds.add(reason="LEASE", owner="founder", run=leader.run.id, first=step, last=step, copies=2,
                                    expires_ms=retention.clock_ms + 3_600_000)
            leader.commit()
        labs.operate("revoke", "lab", HOSTILE)
        with known_issue("pin-memory-fills-up"):
            assert [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["pinned"]] == []
