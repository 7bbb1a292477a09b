"""A fault costs no finished step, and readers cost no server its work."""

import contextlib
import os
import re
import time

import pytest

from support.known_issue import known_issue
from support.pool import ask
from support.program import wait_until
from support.stored_steps import pool_of

pytestmark = pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"), reason="it needs DRIFTWELL_LONG_TESTS=1")


def test_a_step_that_all_have_finished_is_not_computed_again(tmp_path):
    with pool_of(tmp_path, "abcd", "--log-level", "debug") as labs:
        def endings(name, step):
            return re.findall(rf"^(\S+ \S+) debug Step {step}: .*forces_s", labs.log(name).read_text(), re.MULTILINE)

        labs.operate("submit", "--ic", "merger:n=4e6")
        labs.advance(4)
        step = max(labs.seen) + 3
        deadline = time.monotonic() + 120
        while not all(endings(name, step) for name in "abcd"):
            assert time.monotonic() < deadline
            time.sleep(0.005)
        time.sleep(0.02)  # Its records have a few megabytes.
        labs.servers[max("abcd", key=lambda name: endings(name, step)[0])].kill()
        wait_until(lambda: (labs.status().get("step") or 0) > step, "a later commit")
        with known_issue("many-kept-steps-slow-the-run"):
            assert all(len(endings(name, step)) == 1 for name in "abcd")


def test_readers_who_stay_on_their_steps_fill_no_disk(tmp_path):
    """P72. Two servers have four threads and two have one, so the former hold most of each step."""
    with pool_of(tmp_path, "abcd", "--disk", "200MB") as labs:
        for name in "ab":
            labs.servers[name].kill()
            labs.servers[name].command[labs.servers[name].command.index("--threads") + 1] = "4"
            labs.servers[name].start()
            labs.wait_for_members(*"abcd")
        tokens = [labs.operate("token", f"reader{number}").stdout.strip() for number in range(8)]
        labs.operate("submit", "--ic", "merger:n=160000", "--keep-every", 100)
        labs.advance(10)
        steps, alerts, end = [], [], time.monotonic() + 180
        while time.monotonic() < end and not any("nearly full" in alert for alert in alerts):
            labs.advance(20)
            steps.append(max(labs.seen))
            for number, step in enumerate(steps):
                with contextlib.suppress(OSError):
                    ask(f"{labs.servers['c'].url}/v1/steps/{step}/sums?sphere=0,0,0,3", tokens[number % 8], None, 5)
            alerts = labs.status().get("alerts", [])
        with known_issue("readers-fill-the-fast-disks"):
            assert not any("nearly full" in alert for alert in alerts)
