"""A 404 or a 410 is final, so a server that may be behind says 503 instead."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor, wait

from support.program import driftwell, wait_until
from support.runs import Runs

IC = "plummer:n=300,seed=3"


def cut_off(pool, server):
    server.signal(signal.SIGSTOP)
    wait_until(lambda: any(entry["name"] == server.name and entry["state"] == "down"
                           for entry in (pool.status(pool.servers[0]) or {"servers": []})["servers"]), "the cut")


def test_a_server_that_was_cut_off_refuses_nothing_for_good(start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "first", "--steps", 8, "--stay"))
    runs.wait_for("first")
    pool = runs.pool
    *others, behind = pool.servers

    def status_from(server, path):
        return pool.request(f"/v1/runs/{path}", server).status

    wait_until(lambda: status_from(behind, "first/steps/5/replay") == 410, "step 5 to be deleted")
    cut_off(pool, behind)
    assert runs.ask("first", "steps/5/replay", "POST").status == 202
    runs.operate("submit", "--ic", IC, "--name", "second", "--steps", 2)
    runs.operate("resume", "--run", "first", "--steps", 10)
    paths = "second/steps/2", "first/steps/5", "first/steps/10"
    wait_until(lambda: all(status_from(others[0], path) == 200 for path in paths), "the news")

    for server in others:
        server.signal(signal.SIGSTOP)
    behind.signal(signal.SIGCONT)
    assert [status_from(behind, path) for path in paths] == [503, 503, 503]
    assert "out of touch" in json.loads(pool.request("/v1/runs/first/steps/5", behind).body)["error"]

    for server in others:
        server.signal(signal.SIGCONT)
    expected = dict.fromkeys(paths, 200) | {"first/steps/4": 410, "first/steps/11": 404, "third/status": 404}
    for path, status in expected.items():
        assert wait_until(lambda: (found := status_from(behind, path)) != 503 and found, path) == status


def test_a_command_does_not_take_a_runs_name_from_a_server_that_is_behind(start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "first", "--steps", 1, "--stay"))
    runs.operate("submit", "--ic", IC, "--name", "reused", "--steps", 1)
    runs.wait_for("reused")
    pool = runs.pool
    *others, behind = pool.servers
    wait_until(lambda: pool.request("/v1/runs/reused/status", behind).status == 200, "the server to know the run")
    cut_off(pool, behind)
    runs.operate("delete", "reused")
    runs.operate("submit", "--ic", IC, "--name", "reused", "--steps", 1)
    runs.wait_for("reused")

    for server in others:
        server.signal(signal.SIGSTOP)
    behind.signal(signal.SIGCONT)
    with ThreadPoolExecutor() as threads:
        deletion = threads.submit(driftwell, "delete", "--pool", behind.url, "reused", env={"DRIFTWELL_KEY": str(pool.dir)})
        wait([deletion], timeout=3)  # Time for the command to ask for the list of runs.
        for server in others:
            server.signal(signal.SIGCONT)
        deletion.result()
    wait_until(lambda: list(runs.listed()) == ["first"], "the second run of that name to go", 30)
