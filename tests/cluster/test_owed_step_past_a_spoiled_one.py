"""A step that a status has shown must be answered for 30 s, even if a spoiled step lies on the shortest way to it."""

import os
import time

from support.program import FAULTY_BINARY, wait_until
from support.stored_steps import alerts_with, pool_of, status_of, wait_for_step


def test_a_shown_step_is_answered(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", "20MB") as labs:
        labs.servers["d"].kill()
        labs.servers["d"].start(executable=FAULTY_BINARY, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})
        labs.wait_for_members(*"abcd")
        labs.operate("submit", "--ic", "merger:n=20000,seed=11", "--accuracy", 0.01)
        wait_until(lambda: alerts_with(labs, "d is put out of work"), "it to be caught", 60)
        step = status_of(labs)["run"]["in_doubt"]["last_step"] + 60
        labs.operate("resume", "--steps", step)
        wait_for_step(labs, step)
        shown = time.monotonic()
        labs.operate("resume", "--steps", 2 * step + 100)
        wait_for_step(labs, 2 * step + 100)
        assert time.monotonic() - shown < 30, "the case was not staged"
        path = f"/v1/steps/{step}/sums"
        assert wait_until(lambda: (status := labs.request("a", path).status) != 503 and status, "an answer", 60) == 200
