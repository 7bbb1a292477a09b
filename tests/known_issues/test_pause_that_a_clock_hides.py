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


def answers_from_a_deleted_run(folder):
    folder.mkdir()
    with ConsortiumWithClocks(folder, list("abc")) as labs:
        labs.form(list("abcd"))
        deleted = submit(labs, 1)
        wait_until(lambda: labs.request_succeeds("d", "/v1/runs/x/steps/1/sums"), "the run")
        assert labs.status()["leader"] != "d"
        labs.servers["d"].signal(signal.SIGSTOP)
        began = time.monotonic()
        labs.operate("delete", "x")
        submit(labs, 2)
        with ThreadPoolExecutor(20) as threads:
            asked = [threads.submit(labs.request, "d", "/v1/runs/x/steps/1/sums") for _ in range(20)]
            hidden_s = int(time.monotonic() - began) + 2
            time.sleep(began + hidden_s - time.monotonic())
            labs.clocks.pretend_suspend("d", -hidden_s)
            labs.servers["d"].signal(signal.SIGCONT)
        answers = [each.result() for each in asked]
    return deleted in {answer.headers["Driftwell-Run-Id"] for answer in answers if answer.status == 200}


def test_it_does_not_answer_from_a_run_that_was_deleted_meanwhile(tmp_path):
    """The woken server may happen to read the news of the deletion before any request, so several pools are tried."""
    has_shown = any(answers_from_a_deleted_run(tmp_path / str(trial)) for trial in range(20))
    with known_issue("pause-that-a-clock-hides"):
        assert not has_shown
