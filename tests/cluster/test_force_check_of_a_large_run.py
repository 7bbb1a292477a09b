"""The forces of a run with substeps can be checked whenever the server has the memory to compute a step."""

import json

from support.queries import fetch


def test_a_check_may_take_more_than_the_usual_memory_of_queries(start_pool):
    pool = start_pool("--ic", "plummer:n=800000", "--substeps", 2, "--steps", 1, "--stay")
    pool.wait_for_step(1)
    assert json.loads(fetch(pool, "steps/0/force-check", count=100).body)["median_error"] < 1e-3
