"""The forces of a run with substeps can be checked."""

from support.known_issue import known_issue
from support.queries import fetch


def test_force_check_of_a_run_with_substeps(start_pool):
    pool = start_pool("--ic", "galaxy:n=2000", "--substeps", 4, "--steps", 2, "--stay")
    pool.wait_for_step(2)
    fetch(pool, "steps/1")
    answer = pool.request("/v1/steps/1/force-check?count=100")
    with known_issue("forces-unchecked-with-substeps"):
        assert answer.status == 200
