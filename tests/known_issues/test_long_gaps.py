"""One sick worker should cost the run at most two steps and 2 s."""

import time

from support.hangs import status_from, stopped_thread
from support.program import wait_until
from support.stored_steps import pool_of, status_of

IC = "merger:n=20000,seed=1"
TIMED_STEPS = 20


def test_a_workers_hung_thread_costs_at_most_two_steps_and_two_seconds(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", IC)
        labs.advance()
        began = time.monotonic()
        labs.advance(TIMED_STEPS)
        step_s = (time.monotonic() - began) / TIMED_STEPS
        status = status_of(labs)
        worker = next(server["name"] for server in status["servers"] if not server["voter"])
        first_seen = {}

        def has_advanced():
            first_seen.setdefault(status_from(labs, status["leader"]).get("step", 0), time.monotonic())
            return len(first_seen) > TIMED_STEPS

        with stopped_thread(labs.servers[worker], "compute"):
            wait_until(has_advanced, "the run to go on", 45)
        times = sorted(first_seen.values())
        assert max(later - earlier for earlier, later in zip(times, times[1:])) <= 2 * step_s + 2
