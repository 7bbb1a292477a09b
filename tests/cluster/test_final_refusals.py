"""A 404 or a 410 is final, so a server that may be behind says 503 instead."""

import json
import signal

from support.program import wait_until
from support.runs import Runs

IC = "plummer:n=300,seed=3"


def test_a_server_that_was_cut_off_refuses_nothing_for_good(start_pool):
    runs = Runs(start_pool("--ic", IC, "--name", "first", "--steps", 8, "--stay"))
    runs.wait_for("first")
    pool = runs.pool
    *others, behind = pool.servers

    def status_from(server, path):
        return pool.request(f"/v1/runs/{path}", server).status

    wait_until(lambda: status_from(behind, "first/steps/5/replay") == 410, "step 5 to be deleted")
    behind.signal(signal.SIGSTOP)
    wait_until(lambda: (pool.status(others[0]) or {"servers": [{}]})["servers"][-1].get("state") == "down", "the cut")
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
