"""A revoked token's series go, even if its name gets a new token at once."""

import json
import time

from support.pool import ask
from support.program import driftwell, wait_until


def test_series_end_with_a_token_that_is_replaced_at_once(start_pool):
    def series(method=None, query=""):
        def attempt():
            answer = ask(f"{pool.servers[0].url}/v1/series{query}", token, None, 30, method)
            return answer.status in (200, 202) and json.loads(answer.body)
        return wait_until(attempt, "an answer")

    def new_token():
        return driftwell("token", "--pool", pool.dir, "ada").stdout.strip()

    pool = start_pool("--ic", "plummer:n=200", "--steps", 2, "--keep-every", 1, "--stay")
    pool.wait_for_step(2)
    token = new_token()
    for _ in range(3):  # The leader's next look at the series may fall between the two commands.
        series("POST", "?query=sums")
        wait_until(lambda: series()["series"][0]["stage"] == "whole", "the whole series")
        driftwell("revoke", "--pool", pool.dir, "token", "ada")
        token = new_token()
        assert series()["series"] == []
    ordered = series("POST", "?query=sums")["id"]
    time.sleep(7)  # Two more looks leave the new token's series alone.
    assert series(query=f"/{ordered}")["steps"] == [0, 1, 2]
