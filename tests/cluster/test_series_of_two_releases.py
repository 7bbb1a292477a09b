"""No answer of a series has rows of two releases, and an old row stays until it has a successor."""

import json

import pytest

from support.program import wait_until
from support.stored_steps import get_json, wait_for_step
from support.upgrades import kill, needs_old_releases, old_pool, upgrade

pytestmark = needs_old_releases

# Release 0.6 leaves one of these two galaxies out of `bound` in some steps.
PAIR = "encounter:n=8000,2.mass_factor=1,2.separation=60,2.pericentre=10"


def answer_to(labs, path, body=None):
    return wait_until(lambda: (got := labs.request("a", path, body)).status not in (429, 503) and got, path)


def order(labs, parameters, query="bound"):
    return "/v1/series/" + json.loads(answer_to(labs, f"/v1/series?query={query}&{parameters}", b"").body)["id"]


def masses(labs, path):
    return [row["mass"] for row in get_json(labs, path)["rows"]]


def test_a_series_that_goes_on_or_is_ordered_again_has_only_new_rows(tmp_path, monkeypatch):
    with old_pool("0.6", tmp_path, "abc", monkeypatch) as labs:
        labs.operate("submit", "--ic", PAIR, "--substeps", 30, "--steps", 3, "--keep-every", 1, "--physics-version", 10)
        wait_for_step(labs, 3)
        whole, begun = order(labs, "to=3"), order(labs, "to=4")
        old = masses(labs, whole)
        wait_until(lambda: masses(labs, begun + "?partial=true") == old, "four rows")
        wait_until(lambda: "whole" in [one["stage"] for one in get_json(labs, "/v1/series")["series"]], "its keepers")
        upgrade(labs, monkeypatch, kill)
        labs.operate("resume", "--steps", 4)
        wait_for_step(labs, 4)
        true = [get_json(labs, f"/v1/steps/{step}/bound")["mass"] for step in range(5)]
        assert old != pytest.approx(true[:4], rel=0.1)

        assert masses(labs, begun) == true
        assert masses(labs, whole) == old
        assert order(labs, "to=3") == whole
        assert masses(labs, whole) == true[:4]
        wait_until(lambda: [(one["stage"], one.get("note")) for one in get_json(labs, "/v1/series")["series"]]
                   == [("whole", None)] * 2, "two copies of each")


def test_rows_that_cannot_be_computed_again_stay(tmp_path, monkeypatch):
    with old_pool("0.6", tmp_path, "abc", monkeypatch) as labs:
        labs.operate("submit", "--ic", "collapse:n=1000", "--substeps", 100, "--steps", 6, "--keep-every", 6)
        wait_for_step(labs, 6)
        late_clump = max(get_json(labs, "/v1/steps/6/groups")["ids"])
        assert late_clump > 10**12, "later releases have no such IDs"
        path = order(labs, f"group={late_clump}&from=6&to=7", "sums")
        old = wait_until(lambda: masses(labs, path + "?partial=true"), "a row")
        upgrade(labs, monkeypatch, kill)
        failure = answer_to(labs, path)
        assert failure.status == 400 and b"partial=true gives the rows of an earlier release" in failure.body
        assert masses(labs, path + "?partial=true") == old
