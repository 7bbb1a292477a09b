"""A server that was paused while a run was deleted, and its name used again, does not answer from the deleted run."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.program import wait_until
from support.stored_steps import pool_of

NAMES = "abcde"


def submit(labs, seed):
    done = labs.operate("submit", "--ic", f"plummer:n=600,seed={seed}", "--name", "x", "--share", 0.3, "--steps", 20,
                        "--keep-every", 10, "--json")
    return json.loads(done.stdout)["id"]


def runs_that_answer_on_waking(labs, sleepers):
    asked = []
    with ThreadPoolExecutor(60) as threads:
        for turn in range(30):
            for name in sleepers:
                if turn == 3:
                    labs.servers[name].signal(signal.SIGCONT)
                asked.append(threads.submit(labs.request, name, "/v1/runs/x/steps/10/sums"))
            time.sleep(0.03)
    answers = [each.result() for each in asked if not each.exception()]
    return {answer.headers["Driftwell-Run-Id"] for answer in answers if answer.status == 200}


def test_a_woken_server_does_not_answer_from_a_deleted_run(tmp_path):
    """P85."""
    with pool_of(tmp_path, NAMES) as labs:
        labs.operate("submit", "--ic", "plummer:n=1000", "--name", "main")
        newest = submit(labs, 0)
        for seed in range(1, 7):
            wait_until(lambda: all(labs.request_succeeds(name, "/v1/runs/x/steps/20/sums") for name in NAMES), "x")
            labs.wait_for_members(*NAMES)
            leader = labs.status()["leader"]
            sleepers = [name for name in reversed(NAMES) if name != leader][:2]
            for name in sleepers:
                labs.servers[name].signal(signal.SIGSTOP)
                time.sleep(0.3)
            labs.operate("delete", "x")
            deleted, newest = newest, submit(labs, seed)
            answering = runs_that_answer_on_waking(labs, sleepers)
            assert deleted not in answering
