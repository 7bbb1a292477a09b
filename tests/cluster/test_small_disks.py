"""Readers of a fast run on disks that have little room beside it."""

import json
import re
import time

from support.program import wait_until
from support.stored_steps import pool_of, status_of

MEGABYTE = 10**6


def test_a_step_that_a_status_shows_stays_on_small_disks(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", 40 * MEGABYTE) as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01)
        labs.advance(150)
        shown = status_of(labs)
        time.sleep(5)
        path = f"/v1/steps/{shown['step']}"
        answer = wait_until(lambda: (now := labs.request("a", path)).status != 503 and now, "the step to be recomputed")
        assert answer.status == 200 and json.loads(answer.body)["digest"] == shown["digest"]
        assert json.loads(labs.request("b", f"{path}/sums").body)["count"] == 60000
        labs.advance()


def test_a_step_that_an_answer_names_stays_for_a_token_that_has_used_its_room(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", 40 * MEGABYTE) as labs:
        token = labs.operate("token", "ada").stdout.strip()
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01)
        labs.advance(30)
        named, end = {}, time.monotonic() + 60
        while time.monotonic() < end:
            for step in "latest", "newest", *named:
                asked = time.monotonic()
                if asked > end:
                    break
                answer = labs.request("b", f"/v1/steps/{step}/sums", token=token)
                is_promised = step in named and asked < named[step] + 30
                assert not is_promised or answer.status in (200, 503), answer.body
                if answer.status == 200:
                    named[answer.headers["Driftwell-Step"]] = asked
            time.sleep(2)


def test_latest_keeps_up_with_a_run_that_leaves_room_for_few_served_steps(tmp_path):
    """`latest` should lag by at most 15 s, and 5 s more are allowed."""
    with pool_of(tmp_path, "abcd", "--disk", 70 * MEGABYTE) as labs:
        refused = labs.operate("submit", "--ic", "plummer:n=900000", check=False).stderr
        needed, room = map(int, re.search(r"at least (\d+) MB of disk space, and the pool has (\d+)", refused).groups())
        labs.operate("submit", "--ic", f"plummer:n={900000 * room // needed},seed=3", "--accuracy", 0.01)
        labs.advance(5)
        shown, end = [], time.monotonic() + 70
        while (asked := time.monotonic()) < end:
            answer = labs.request("b", "/v1/steps/latest/sums")
            if answer.status == 200:
                latest = int(answer.headers["Driftwell-Step"])
                assert asked - next((when for step, when in shown if step > latest), asked) <= 20
            shown.append((status_of(labs)["step"] or 0, time.monotonic()))
            time.sleep(0.5)
