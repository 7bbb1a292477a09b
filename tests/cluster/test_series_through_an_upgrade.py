"""The rows that keepers of an earlier release wrote outlast their upgrade, but not the deletion of their series."""

import json

import pytest

from support import pool
from support.program import wait_until
from support.stored_steps import get_json, wait_for_step
from support.upgrades import RELEASES, kill, needs_old_releases, old_pool, upgrade

pytestmark = needs_old_releases


@pytest.mark.parametrize("release", RELEASES)
def test_rows_of_old_keepers_count_after_their_upgrade(release, tmp_path, monkeypatch):
    with old_pool(release, tmp_path, "abc", monkeypatch) as labs:
        labs.operate("submit", "--ic", "plummer:n=100", "--steps", 2, "--keep-every", 1, "--physics-version", 10)
        wait_for_step(labs, 2)

        def ask(name, path, body=None):
            answer = wait_until(lambda: (got := labs.request(name, path, body)).status not in (429, 503) and got, path)
            return json.loads(answer.body)

        ids = [ask("ab"[radius % 2], f"/v1/series?query=sums&sphere=0,0,0,{radius}", b"")["id"]
               for radius in range(1, 9)]
        wait_until(lambda: {one["stage"] for one in ask("a", "/v1/series")["series"]} == {"whole"}, "whole series")
        rows = {one: ask("b", f"/v1/series/{one}") for one in ids}
        for server in labs.servers.values():
            server.kill()
        # A spare copy may be removed. A link to it then stays as it is, but shows any file that is cut off as damaged.
        for path in tmp_path.glob("?/series/*.rows"):
            (tmp_path / f"{path.parts[-3]}-{path.name}").hardlink_to(path)
        files = {path: path.read_bytes() for path in tmp_path.glob("*.rows")}
        assert files
        upgrade(labs, monkeypatch, kill)
        for name in "abc":
            assert {one: ask(name, f"/v1/series/{one}") for one in ids} == rows
        assert {path: path.read_bytes() for path in files} == files


def test_a_series_that_is_ordered_again_at_once_is_computed_anew(tmp_path, monkeypatch):
    def masses(name):
        answer = wait_until(lambda: (got := labs.request(name, path)).status == 200 and got, "the rows")
        return [row["mass"] for row in json.loads(answer.body)["rows"]]

    def order():
        request = "a", "/v1/series?query=bound&from=0&to=3", b""
        answer = wait_until(lambda: (got := labs.request(*request)).status not in (429, 503) and got, "the order")
        return "/v1/series/" + json.loads(answer.body)["id"]

    with old_pool("0.6", tmp_path, "abc", monkeypatch) as labs:
        # Release 0.6 leaves one of these two galaxies out of `bound` in some steps.
        labs.operate("submit", "--ic", "encounter:n=8000,2.mass_factor=1,2.separation=60,2.pericentre=10",
                     "--substeps", 30, "--steps", 3, "--keep-every", 1, "--physics-version", 10)
        wait_for_step(labs, 3)
        path = order()
        of_0_6 = masses("a")
        upgrade(labs, monkeypatch)
        true = [get_json(labs, f"/v1/steps/{step}/bound")["mass"] for step in range(4)]
        assert of_0_6 != pytest.approx(true, rel=0.1)

        wait_until(lambda: pool.ask(labs.servers["a"].url + path, labs.token, None, 60, "DELETE").status == 200,
                   "the deletion")
        assert order() == path
        assert [masses(name) for name in "abc"] == [pytest.approx(true)] * 3
