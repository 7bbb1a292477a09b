"""The slow return of lost steps excuses nothing else that a long campaign finds."""

import json

import pytest

from faults import check
from faults.findings import INSISTING_CLIENT, findings_in

WAIT = "waited 120 s for every held step to have its copies"
DIGESTS = "4: every digest is that of evolve"
END = {"event": "last outage"}


def stall(what=WAIT, lost=18):
    return {"event": "stall", "what": what, "status": {"short_of_copies": {"unreadable_steps": lost}}}


def counts(folder, event, broken, untested=(), exit_status=1):
    (folder / "events.jsonl").write_text(json.dumps(event) + "\n")
    (folder / "findings.json").write_text(json.dumps({"broken": broken, "untested": untested}))
    return tuple(map(len, findings_in(folder, exit_status)))


def test_a_sound_campaign_has_no_findings(tmp_path):
    assert counts(tmp_path, END, {}, exit_status=0) == (0, 0)


def test_a_wait_for_lost_steps_is_the_known_bug(tmp_path):
    broken = {check.RECOVERS: [WAIT], INSISTING_CLIENT: ["/v1/steps/32 at 9.00:  step 32 is being recomputed"]}
    assert counts(tmp_path, stall(), broken, [check.EXPORTED]) == (2, 0)


@pytest.mark.parametrize("promise", [DIGESTS, "P5 every digest is that of evolve", check.NO_CRASH, check.RECOVERS,
                                     INSISTING_CLIENT])
def test_it_hides_no_other_breach(tmp_path, promise):
    broken = {check.RECOVERS: [WAIT]}
    broken.setdefault(promise, []).append("something else")
    assert counts(tmp_path, stall(), broken) == (1, 1)


def test_it_is_no_reason_to_leave_the_digests_unchecked(tmp_path):
    assert counts(tmp_path, stall(), {check.RECOVERS: [WAIT]}, [DIGESTS]) == (1, 1)


@pytest.mark.parametrize("event", [stall(lost=0), stall("waited 120 s for the run to reach step 9")])
def test_no_other_stall_passes_for_it(tmp_path, event):
    assert counts(tmp_path, event, {check.RECOVERS: [event["what"]]}) == (0, 2)


@pytest.mark.parametrize("event, exit_status", [(END, 2), ({"event": "fault"}, 1)])
def test_neither_does_a_campaign_that_breaks_off(tmp_path, event, exit_status):
    assert counts(tmp_path, event, {}, exit_status=exit_status) == (0, 1)
