"""What a hostile leader has done should end with its revocation."""

import time

import pytest

from support.hostile import HONEST, HOSTILE, IC, KEEP_EVERY, pool_with_hostile_lab
from support.hostile_leader import hostile_leader, show_replacement_as_done
from support.program import wait_until
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

LAST = 2 * KEEP_EVERY


@pytest.fixture
def labs(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as consortium:
        yield consortium


@pytest.fixture
def finished(tmp_path):
    with pool_of(tmp_path, HONEST + HOSTILE) as consortium:
        consortium.servers.pop(HOSTILE).kill()
        consortium.operate("submit", "--ic", IC, "--keep-every", KEEP_EVERY, "--steps", LAST)
        wait_for_step(consortium, LAST)
        yield consortium


def revoke(labs):
    labs.operate("revoke", "lab", HOSTILE)
    labs.wait_for_members(*HONEST)


def test_a_replacement_is_not_completed_before_its_first_step(labs):
    labs.operate("submit", "--name", "ahead", "--ic", IC)
    labs.operate("pause", "--run", "run-1")
    wait_until(lambda: status_of(labs)["run"]["name"] == "ahead" and status_of(labs)["step"], "the other run to advance")
    labs.operate("submit", "--name", "new", "--ic", IC, "--replace", "--run", "run-1")  # It waits for its turn.
    show_replacement_as_done(labs)
    revoke(labs)
    assert "run-1" in [run["name"] for run in get_json(labs, "/v1/runs")["runs"]]


@pytest.mark.parametrize("harm", ["energies", "pins"])
def test_what_nobody_signs_is_restored(finished, harm):
    def state():
        pins = [hold for hold in get_json(finished, "/v1/admin/config")["retention"]["holds"] if hold.get("owner")]
        return {"energies": get_json(finished, f"/v1/history?from={LAST}")["commits"][0]["kinetic"], "pins": len(pins)}

    wait_until(lambda: finished.request("a", f"/v1/steps/{LAST}/pin?seconds=3600", b"").status == 200, "a pin")
    before = state()
    with hostile_leader(finished) as leader:
        newest = leader.commits[-1]
        newest.kinetic *= 2
        leader.config.retention.ClearField("holds")
        leader.take_back(LAST)
        leader.commit([newest])
    revoke(finished)
    assert state()[harm] == before[harm]


def test_a_false_commit_within_the_runs_limits_ends_with_the_revocation(labs):
    with hostile_leader(labs) as leader:
        false_step = leader.end + 500
        time.sleep(1)
        leader.commit([leader.false_commit(false_step)], history_end=false_step + 1)
    labs.operate("revoke", "lab", HOSTILE)
    labs.operate("pause")
    assert status_of(labs)["step"] < false_step
