"""The status of a run that advances beside another has that run's own figures for each server."""

from support.known_issue import known_issue
from support.program import wait_until
from support.runs import Runs


def test_the_servers_particles_add_up_to_the_run_that_was_asked_about(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=8000"))
    runs.operate("submit", "--name", "small", "--ic", "plummer:n=1000", "--share", 0.5)
    wait_until(lambda: (runs.listed()["small"]["step"] or 0) > 3, "the side run")
    total = wait_until(lambda: sum(server["particles"] for server in runs.get("small", "status")["servers"]), "figures")
    with known_issue("status-has-another-runs-figures", always=False):
        assert total == 1000
