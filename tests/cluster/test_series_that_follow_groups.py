"""A row of a series that follows a group is the answer to the same query at its step."""

import json

from support.runs import Runs

MODEL = "encounter:n=4000,2.mass_factor=0.15,2.pericentre=40,2.separation=120"


def test_a_series_of_groups_keeps_its_since(start_pool):
    flags = "--name", "pair", "--steps", 2, "--keep-every", 1, "--softening", 0.5, "--stay"
    runs = Runs(start_pool("--ic", MODEL, *flags))
    runs.wait_for("pair")
    series = runs.read("query", "series", "groups", "since=2", "--steps", "2:2", "--follow", "group=1")
    row, single = json.loads(series.stdout)["rows"][0], runs.get("pair", "steps/2/groups?since=2")
    assert single["since"] == 2 and {name: row[name] for name in single} == single


def test_a_series_refuses_ids_that_its_query_would_ignore(start_pool):
    pool = Runs(start_pool("--ic", "plummer:n=200", "--steps", 1, "--stay")).pool
    for query in "groups", "rotation-curve&centre=0,0,0&rmax=1":
        answer = pool.request(f"/v1/series?query={query}", method="POST", body=b"1 2 3")
        assert answer.status == 400 and b"takes no IDs" in answer.body
