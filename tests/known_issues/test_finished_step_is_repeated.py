"""A fault costs no step that every server has finished."""

import os
import re
import time

import pytest

from support.known_issue import known_issue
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
