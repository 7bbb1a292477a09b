"""A server whose clock has not counted a pause takes its view for fresh."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.clocks import ConsortiumWithClocks
from support.known_issue import known_issue
from support.program import wait_until


def submit(labs, seed):
    done = labs.operate("submit", "--ic", f"plummer:n=100,seed={seed}", "--name", "x", "--steps", 1, "--json")
    return json.loads(done.stdout)["id"]


def rounds(labs):
    """Whether the woken server has answered from the deleted run. Its requests race with the news in its sockets."""
    newest, hidden_s = submit(labs, 0), 0
    for seed in range(1, 20):
        wait_until(lambda: labs.request("d", "/v1/runs/x/steps/1/sums").headers["Driftwell-Run-Id"] == newest
                   and labs.request_succeeds("d", "/v1/runs/x/steps/1/sums"), "the run")
        labs.wait_for_members(*"abcd")
        labs.servers["d"].signal(signal.SIGSTOP)
        began = time.monotonic()
        labs.operate("delete", "x")
        deleted, newest = newest, submit(labs, seed)
        with ThreadPoolExecutor(20) as threads:
            asked = [threads.submit(labs.request, "d", "/v1/runs/x/steps/1/sums") for _ in range(20)]
            pause_s = int(time.monotonic() - began) + 2
            hidden_s += pause_s
            labs.clocks.pretend_suspend("d", -hidden_s)
            time.sleep(max(began + pause_s - time.monotonic(), 0))
            labs.servers["d"].signal(signal.SIGCONT)
        answers = [each.result() for each in asked]
        yield deleted in {answer.headers["Driftwell-Run-Id"] for answer in answers if answer.status == 200}


def test_it_does_not_answer_from_a_run_that_was_deleted_meanwhile(tmp_path):
    with ConsortiumWithClocks(tmp_path, list("abc")) as labs:
        labs.form(list("abcd"))
        has_answered = any(rounds(labs))
    with known_issue("pause-that-a-clock-hides"):
        assert not has_answered
