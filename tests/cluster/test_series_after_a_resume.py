"""A resume on servers that all missed an order about a series keeps that order."""

import json

from support.program import wait_until
from support.runs import Runs

RUN = "--ic", "plummer:n=300", "--steps", 20, "--keep-every", 5


def test_the_servers_that_stay_get_the_series_and_the_deletions_that_they_missed(start_pool):
    pool = start_pool(*RUN, "--servers", 5, "--stay")
    pool.wait_for_step(20)
    asked = pool.server("server-5")

    def insist(path, method, status):
        return wait_until(lambda: (answer := pool.request(path, asked, method)).status == status and answer, path)

    def order(query):
        answer = insist(f"/v1/series?query={query}&from=0&to=20&every=5", "POST", 202)
        return f"/v1/series/{json.loads(answer.body)['id']}"

    deleted = order("sums")
    insist(deleted, "GET", 200)
    for name in "server-1", "server-2":
        wait_until(lambda: list((pool.server(name).dir / "series").glob("*.order")), f"{name} to have the order")
        pool.server(name).kill()
    wait_until(lambda: pool.request(deleted, asked, "DELETE").status != 503, "the deletion")
    kept = order("centres")
    rows = json.loads(insist(kept, "GET", 200).body)["rows"]
    assert pool.stop() == 0

    pool = start_pool("--servers", 2, "--stay")
    wait_until(lambda: len(json.loads((pool.dir / "servers.json").read_text())) == 2, "the new list of servers")
    runs = Runs(pool)
    assert runs.get(None, kept.removeprefix("/v1/"))["rows"] == rows
    assert runs.ask(None, deleted.removeprefix("/v1/")).status == 404
