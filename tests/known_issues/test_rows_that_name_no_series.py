"""The rows that release 0.6 wrote do not name their series."""

import json

from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import get_json, wait_for_step
from support.upgrades import kill, needs_old_releases, old_pool, upgrade

pytestmark = needs_old_releases


def test_rows_of_release_0_6_are_not_served_for_another_series(tmp_path, monkeypatch):
    def order(radius):
        request = "a", f"/v1/series?query=sums&sphere=0,0,0,{radius}", b""
        answer = wait_until(lambda: (got := labs.request(*request)).status == 202 and got, "the order")
        return json.loads(answer.body)["id"]

    with old_pool("0.6", tmp_path, "abc", monkeypatch) as labs:
        labs.operate("submit", "--ic", "plummer:n=100", "--steps", 1, "--keep-every", 1, "--physics-version", 10)
        wait_for_step(labs, 1)
        few, every = order(5), order(10**6)
        wait_until(lambda: {one["stage"] for one in get_json(labs, "/v1/series")["series"]} == {"whole"}, "both")
        true = get_json(labs, f"/v1/series/{few}")
        for server in labs.servers.values():
            server.kill()
        others = max((path.read_bytes() for path in tmp_path.glob(f"?/series/{every}.rows")), key=len)
        for path in tmp_path.glob(f"?/series/{few}.rows"):
            path.write_bytes(others)
        upgrade(labs, monkeypatch, kill)
        served = get_json(labs, f"/v1/series/{few}")
        with known_issue("rows-of-0-6-name-no-series"):
            assert served["rows"][0]["count"] == true["rows"][0]["count"]
