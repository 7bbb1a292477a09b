"""Readers of a fast run on disks that have little room beside it."""

import time

from support.stored_steps import pool_of, status_of

MEGABYTE = 10**6


def test_a_step_that_a_status_shows_stays_on_small_disks(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", 40 * MEGABYTE) as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01)
        labs.advance(150)
        step = status_of(labs)["step"]
        time.sleep(5)
        assert labs.request("a", f"/v1/steps/{step}/sums").status == 200


def test_a_step_that_an_answer_names_stays_for_a_token_that_has_used_its_room(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", 40 * MEGABYTE) as labs:
        token = labs.operate("token", "ada").stdout.strip()
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01)
        labs.advance(30)
        named, end = set(), time.monotonic() + 60
        while time.monotonic() < end:
            for step in "latest", "newest", *named:
                answer = labs.request("b", f"/v1/steps/{step}/sums", token=token)
                assert step not in named or answer.status in (200, 503), answer.body
                if answer.status == 200:
                    named.add(answer.headers["Driftwell-Step"])
            time.sleep(2)


def test_latest_keeps_up_with_a_run_that_leaves_room_for_few_served_steps(tmp_path):
    """`latest` should lag by at most 15 s, and 5 s more are allowed. To refuse the run would keep the promise too."""
    with pool_of(tmp_path, "abcd", "--disk", 70 * MEGABYTE) as labs:
        if labs.operate("submit", "--ic", "plummer:n=300000,seed=3", "--accuracy", 0.01, check=False).returncode != 0:
            return
        labs.advance(5)
        shown, end = [], time.monotonic() + 70
        while (asked := time.monotonic()) < end:
            answer = labs.request("b", "/v1/steps/latest/sums")
            if answer.status == 200:
                latest = int(answer.headers["Driftwell-Step"])
                assert asked - next((when for step, when in shown if step > latest), asked) <= 20
            shown.append((status_of(labs)["step"] or 0, time.monotonic()))
            time.sleep(0.5)
