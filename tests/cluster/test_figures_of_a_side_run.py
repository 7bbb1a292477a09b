"""The status of each run has that run's own figures for each server."""

from support.program import wait_until
from support.runs import Runs


def particles_of(runs, name):
    return sum(server["particles"] for server in runs.get(name, "status")["servers"])


def test_the_servers_particles_add_up_to_the_run_that_was_asked_about(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=8000", "--name", "main"))
    runs.operate("submit", "--name", "small", "--ic", "plummer:n=1000", "--share", 0.5)
    wait_until(lambda: (runs.listed()["small"]["step"] or 0) > 3, "the side run")
    for _ in range(5):
        assert wait_until(lambda: particles_of(runs, "small"), "figures") == 1000
        assert wait_until(lambda: particles_of(runs, "main"), "figures") == 8000


def test_a_run_on_which_the_pool_does_not_work_has_no_figures(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=2000", "--name", "main"))
    runs.operate("submit", "--name", "finished", "--ic", "plummer:n=300", "--share", 0.5, "--steps", 2)
    runs.operate("submit", "--name", "waiting", "--ic", "plummer:n=500")
    runs.wait_for("finished")
    wait_until(lambda: particles_of(runs, "finished") != 300, "the end of its stint")
    for name in "finished", "waiting":
        servers = wait_until(lambda: [server for server in runs.get(name, "status")["servers"]
                                      if server["state"] == "working"], "servers that work for the main run")
        assert not any(server[figure] for server in servers for figure in ("particles", "owned", "busy_s", "ranges"))
