"""A server with little memory refuses only what is really too large for it, and what another could be asked for."""

import json

import pytest

from support.program import wait_until
from support.queries import fetch


@pytest.fixture
def pool(start_pool):
    pool = start_pool("--ic", "plummer:n=200000", "--steps", 0, "--stay", "--servers", 3)
    pool.wait_for_step(0)
    for server in pool.servers:
        server.kill()
    for server in pool.servers:
        server.start("--memory", "190MB")
    wait_until(lambda: verdict(pool, "/v1/steps/0/sums"), "the pool's return")
    return pool


def verdict(pool, path, method="GET"):
    try:
        answer = pool.request(path, method=method)
    except OSError:
        return None
    return None if answer.status in (429, 503) else answer


def test_a_few_potentials_claim_little_memory(pool):
    answer = fetch(pool, "steps/0/particles", fields="ids,potential", format="json", id_range="1,5")
    assert len(json.loads(answer.body)["potential"]) == 5


def test_a_series_does_not_fail_for_its_keepers_memory(pool):
    order = wait_until(lambda: verdict(pool, "/v1/series?query=bound&count=200000", "POST"), "the order")
    path = f"/v1/series/{json.loads(order.body)['id']}"
    assert wait_until(lambda: verdict(pool, path), "the series").status == 200
