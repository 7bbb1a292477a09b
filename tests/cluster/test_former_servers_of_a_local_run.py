"""A local run remembers the servers that it has lost, so that their revocation marks the steps on which they worked."""

import pytest

from support.program import wait_until
from support.runs import Runs


@pytest.mark.parametrize("is_removed_first", [True, False])
def test_revoking_a_server_that_a_resume_has_dropped_marks_its_steps(is_removed_first, start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=300", "--name", "a", "--servers", 4, "--steps", 5, "--stay"))
    runs.wait_for("a")
    if is_removed_first:
        runs.operate("remove", "server-4")
    assert runs.pool.stop() == 0

    runs = Runs(start_pool("--servers", 3, "--stay"))
    runs.operate("revoke", "server", "server-4")
    assert wait_until(lambda: runs.listed()["a"]["unconfirmed"], "the mark")["last_step"] == 5
    assert runs.pool.stop() == 0

    runs = Runs(start_pool("--servers", 4, "--steps", 8, "--stay"))
    wait_until(lambda: runs.listed()["a"]["step"] == 8, "the run to go on with that name back")
