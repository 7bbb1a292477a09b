"""After a revocation, invented bars, holds, pins and times hinder nobody, and the steps that may be false are marked."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from driftwell import connect
from support.hostile import HONEST, HOSTILE, IC, pb
from support.hostile_leader import hostile_leader
from support.program import driftwell, wait_until
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

MOST_PINS = 32


@pytest.fixture
def labs(tmp_path):
    """The hostile lab has a member, whose server is down."""
    with pool_of(tmp_path, HONEST + HOSTILE) as consortium:
        consortium.servers.pop(HOSTILE).kill()
        yield consortium


def test_invented_bars_on_future_servers_end_with_the_revocation(labs):
    labs.operate("submit", "--ic", IC)
    labs.advance()
    with hostile_leader(labs) as leader:
        for name in "f", "a":
            leader.config.notes[f"barred/{name}"] = b"it is said to compute wrongly"
        leader.commit()
    labs.operate("revoke", "lab", HOSTILE)
    labs.start("f", labs.invite("f"))
    assert wait_until(lambda: (state := labs.states().get("f")) in ("barred", "working", "idle") and state,
                      "it to join") != "barred"
    assert [key for key in get_json(labs, "/v1/admin/config")["notes"] if key.startswith("barred/")] == []


def test_invented_pins_are_not_restored_in_place_of_true_ones(labs):
    def pinned():
        return [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["pinned"]]

    last = MOST_PINS + 2
    labs.operate("submit", "--ic", IC, "--keep-every", 1, "--steps", last)
    wait_for_step(labs, last)
    wait_until(lambda: labs.request("a", f"/v1/steps/{last}/pin?seconds=3600", b"").status == 200, "a pin")
    with hostile_leader(labs) as leader:
        holds = leader.config.retention.holds
        (true_pin,) = (hold for hold in holds if hold.owner)
        for step in range(last):
            invented = holds.add()
            invented.CopyFrom(true_pin)
            invented.first = invented.last = step
        leader.commit()
        time.sleep(1)  # The servers show a configuration a moment after its commit.
        others = [pb.Hold.FromString(hold.SerializeToString()) for hold in holds if not hold.owner]
        del holds[:]
        holds.extend(others)
        leader.commit()
    labs.operate("revoke", "lab", HOSTILE)
    wait_until(lambda: last in pinned(), "the true pin", 30)
    assert pinned() == [last]


def test_a_false_report_of_skipped_snapshots_can_be_withdrawn(labs):
    labs.operate("submit", "--ic", IC, "--steps", 3)
    wait_for_step(labs, 3)
    with hostile_leader(labs) as leader:
        leader.config.notes["snapshot_skipped"] = f"{leader.run.id} invented\n".encode()
        leader.commit()
    labs.operate("revoke", "lab", HOSTILE)
    labs.operate("pardon", "--all")
    wait_until(lambda: "invented" not in status_of(labs)["alerts"], "the alert to go", 30)


def test_a_model_that_had_only_step_0_is_unconfirmed_until_a_recheck(labs):
    labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 0)
    wait_for_step(labs, 0)
    labs.operate("revoke", "lab", HOSTILE)
    mark = get_json(labs, "/v1/runs/main/status")["run"]["unconfirmed"]
    assert mark and mark["last_step"] == 0
    labs.operate("recheck", "--run", "main")
    wait_until(lambda: not get_json(labs, "/v1/runs/main/status")["run"]["unconfirmed"], "the mark to go")


def test_the_steps_from_before_a_revocation_are_marked_as_unconfirmed(labs):
    def last_unconfirmed(run):
        marks = [get_json(labs, f"/v1/runs/{run}/{page}")["run"]["unconfirmed"] for page in ("status", "history")]
        marks.append(json.loads(driftwell("record", "--from", labs.pool, "--run", run).stdout).get("unconfirmed"))
        assert marks[0] == marks[1] == marks[2]
        return marks[0] and marks[0]["last_step"]

    labs.operate("submit", "--ic", IC, "--name", "main", "--keep-every", 2, "--steps", 5)
    wait_for_step(labs, 5)
    labs.operate("revoke", "lab", "never-enrolled")
    assert last_unconfirmed("main") is None
    with hostile_leader(labs) as leader:
        leader.config.notes["unconfirmed"] = f"{leader.run.id} 0\n".encode()
        leader.commit()
    labs.operate("revoke", "lab", HOSTILE)
    labs.operate("resume", "--run", "main", "--steps", 8)
    wait_for_step(labs, 8)
    labs.operate("revoke", "lab", HOSTILE)
    assert last_unconfirmed("main") == 5
    with pytest.warns(UserWarning, match="unconfirmed"):
        connect(labs.servers["a"].url, token=labs.token).history()

    for step, expected in (0, 0), (2, 2), (8, 5):
        labs.operate("submit", "--run", "main", "--branch", step, "--name", f"from-{step}", "--steps", step + 1)
        wait_for_step(labs, step + 1, f"from-{step}")
        assert last_unconfirmed(f"from-{step}") == expected


def test_pins_that_no_token_can_have_asked_for_end_with_the_revocation(labs):
    hour_ms = 3_600_000
    labs.operate("submit", "--ic", IC, "--keep-every", 1, "--steps", 3)
    wait_for_step(labs, 3)
    wait_until(lambda: labs.request("a", "/v1/steps/3/pin?seconds=3600", b"").status == 200, "a pin")
    with hostile_leader(labs) as leader:
        for cause, owner in ("ASKED", "nobody"), ("ASKED", "founder"), ("ASKED", ""), ("LEFT", ""):
            leader.config.retention.holds.add(reason="LEASE", cause=cause, owner=owner, run=leader.run.id, first=1, last=1,
                                              expires_ms=leader.config.retention.clock_ms + 20 * hour_ms)
        leader.commit()
    labs.operate("revoke", "lab", HOSTILE)
    retention = get_json(labs, "/v1/admin/config?current=1")["retention"]
    pins = [hold for hold in retention["holds"] if hold.get("reason") == "LEASE"]
    assert {hold["owner"] for hold in pins if "owner" in hold} == {"founder"}
    assert max(int(hold["expires_ms"]) for hold in pins) < int(retention["clock_ms"]) + 1.1 * hour_ms
    assert ("3", "founder") in [(hold.get("first"), hold.get("owner")) for hold in pins]


def retention_of(labs):
    return get_json(labs, "/v1/admin/config?current=1")["retention"]


def steps_held(labs, reason):
    return sorted({int(hold.get("first", 0)) for hold in retention_of(labs).get("holds", []) if hold.get("reason") == reason})


@pytest.mark.parametrize("reason, expires_ms, most", [("TRUSTED", None, 0), ("TRUSTED", 10**8, 0), ("CHECKPOINT", None, 2)])
def test_holds_on_single_steps_end_with_the_revocation(labs, reason, expires_ms, most):
    labs.operate("submit", "--ic", IC, "--steps", 40)
    wait_for_step(labs, 40)
    if reason == "CHECKPOINT":  # Those of the active run are tidied up anyway.
        labs.operate("submit", "--ic", "plummer:n=100", "--name", "later", "--steps", 40)
        wait_for_step(labs, 40, "later")
    with hostile_leader(labs) as leader:
        for step in range(1, 31):
            leader.config.retention.holds.add(reason=reason, run=leader.run.id, first=step, last=step, copies=2,
                                              expires_ms=expires_ms)
        leader.commit()
    labs.operate("revoke", "lab", HOSTILE)
    assert len([step for step in steps_held(labs, reason) if 0 < step < 31]) <= most


def test_invented_pins_take_none_of_a_true_tokens_places_and_no_pin_ends(labs):
    def pin(step):
        return wait_until(lambda: (status := labs.request("a", f"/v1/steps/{step}/pin", b"").status) != 503 and status, "a pin")

    last = 2 * MOST_PINS
    labs.operate("submit", "--ic", "plummer:n=100", "--keep-every", 1, "--steps", last)
    wait_for_step(labs, last)
    assert pin(last) == 200
    with hostile_leader(labs) as leader:
        retention = leader.config.retention
        for step in range(MOST_PINS):
            retention.holds.add(reason="LEASE", owner="founder", run=leader.run.id, first=step, last=step, copies=2,
                                expires_ms=retention.clock_ms + 3_600_000)
        leader.commit()
    labs.operate("revoke", "lab", HOSTILE)
    # The true pin keeps its place, and an invented one takes a place when the token renews it.
    with ThreadPoolExecutor(8) as clients:
        assert set(clients.map(pin, [0, *range(MOST_PINS + 2, last)])) == {200}
    assert (pin(1), pin(MOST_PINS)) == (429, 429)
    assert steps_held(labs, "LEASE")[:MOST_PINS] == list(range(MOST_PINS))


def test_a_clock_that_was_set_near_its_overflow_starts_again(labs):
    def left_s(step):
        retention = retention_of(labs)
        (pin,) = (hold for hold in retention["holds"] if "owner" in hold and int(hold["first"]) == step)
        return (int(pin["expires_ms"]) - int(retention["clock_ms"])) / 1000

    labs.operate("submit", "--ic", IC, "--keep-every", 1, "--steps", 3)
    wait_for_step(labs, 3)
    wait_until(lambda: labs.request("a", "/v1/steps/1/pin?seconds=600", b"").status == 200, "a pin")
    with hostile_leader(labs) as leader:
        retention = leader.config.retention
        (pin,) = (hold for hold in retention.holds if hold.owner)
        retention.clock_ms = 2**64 - 1_800_000
        pin.asked_ms, pin.copies_seen_ms, pin.expires_ms = (retention.clock_ms + ms for ms in (-1, 0, 900_000))
        leader.commit()
    labs.operate("revoke", "lab", HOSTILE)
    assert 600 < left_s(1) <= 900
    for step in 1, 2:
        wait_until(lambda: labs.request("a", f"/v1/steps/{step}/pin?seconds=3600", b"").status == 200, "a pin", 30)
        assert left_s(step) > 3500
