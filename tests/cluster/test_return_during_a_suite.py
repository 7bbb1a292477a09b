"""A server that has missed many submissions rejoins while the pool works them off."""

import os
import signal

from support.program import wait_until
from support.stored_steps import get_json, pool_of, status_of


def test_a_server_rejoins_although_each_short_run_opens_an_epoch(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", "plummer:n=100000", "--dt", 0.0001, "--name", "long")
        wait_until(lambda: status_of(labs)["step"], "a step")
        paused = labs.servers.pop(max(set("de") - {status_of(labs)["leader"]}))
        os.kill(paused.pid, signal.SIGSTOP)
        try:
            labs.operate("submit", "--ic", "plummer:n=50", "--name", "s", "--steps", 2, "--vary", "seed=1..500")
            labs.operate("stop", "--run", "long")
            wait_until(lambda: get_json(labs, "/v1/runs/s-seed-3/status")["step"] == 2, "the suite to begin")
        finally:
            labs.servers[paused.name] = paused
            os.kill(paused.pid, signal.SIGCONT)
        wait_until(lambda: labs.request_succeeds(paused.name, "/v1/runs/s-seed-3/steps/2"), "its return", 60)
