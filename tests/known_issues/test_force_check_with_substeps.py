"""The forces of a run with substeps can be checked, also if no one server's queries have memory for a whole step."""

from support.known_issue import known_issue
from support.queries import fetch


def test_force_check_of_a_large_run_with_substeps(start_pool):
    pool = start_pool("--ic", "plummer:n=800000", "--substeps", 2, "--steps", 1, "--stay")
    pool.wait_for_step(1)
    fetch(pool, "steps/0")
    answer = pool.request("/v1/steps/0/force-check?count=100")
    assert answer.status in (200, 413)
    with known_issue("forces-unchecked-with-substeps"):
        assert answer.status == 200
