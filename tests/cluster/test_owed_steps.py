"""Steps that a status has just shown, on disks that have no room for the recent steps."""

import json
import re
import time

import pytest

from support.program import wait_until
from support.stored_steps import (largest_run, lose, overfilled_pool, pool_of, read_a_shown_step, status_of,
                                  submit_largest_run_and_lose, wait_for_step)


def test_a_step_that_a_status_shows_can_be_read_beside_a_run_that_fills_the_disks(tmp_path):
    with overfilled_pool(tmp_path, "abc", "44MB", 134000) as labs:
        labs.advance(20)
        step = status_of(labs)["step"]
        time.sleep(5)
        assert labs.request("a", f"/v1/steps/{step}").status == 200


def test_a_run_can_be_branched_from_a_step_that_a_status_has_just_shown(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01, "--steps", 1900)
        labs.advance(30)
        step = status_of(labs)["step"]
        wait_until(lambda: status_of(labs)["oldest"] > step, "the step to leave the disks")
        labs.operate("submit", "--branch", step, "--name", "branch", "--steps", step + 1)


def final_answer(labs, path, ask=None):
    def attempt():
        answer = (ask or labs.request)("a", path)
        return answer.status != 503 and answer

    answer = wait_until(attempt, path)
    assert answer.status == 200, answer.body
    return json.loads(answer.body)


def test_a_shown_step_comes_back_beside_the_largest_run_that_is_accepted(tmp_path):
    with pool_of(tmp_path, "abc", "--disk", "44MB") as labs:
        refused = labs.operate("submit", "--ic", "merger:n=400000", "--steps", 1900, check=False)
        needed, room = map(int, re.search(r"at least (\d+) MB of disk space, and the pool has (\d+) MB", refused.stderr).groups())
        labs.operate("submit", "--ic", f"merger:n={400000 * room // needed}", "--accuracy", 0.01, "--steps", 1900)
        labs.advance(20)
        shown = status_of(labs)
        wait_until(lambda: status_of(labs)["oldest"] > shown["step"], "the step to leave the disks")
        assert final_answer(labs, f"/v1/steps/{shown['step']}")["digest"] == shown["digest"]
        labs.advance(10)


def test_a_track_and_a_force_check_go_through_owed_steps(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=20000,seed=3", "--accuracy", 0.01)
        labs.advance(100)
        last = status_of(labs)["step"]
        wait_until(lambda: status_of(labs)["oldest"] > last, "the steps to leave the disks")
        labs.operate("pause")
        check = final_answer(labs, f"/v1/steps/{last - 1}/force-check?count=100&format=json", labs.signed_request)
        assert check["median_error"] < 0.01

        steps = [last - 6, last - 4, last - 2]
        track = final_answer(labs, f"/v1/tracks?ids=1&steps={','.join(map(str, steps))}")
        assert track["steps"] == steps and len({str(place) for place in track["coordinates"]}) == 3
        alone = final_answer(labs, f"/v1/tracks?ids=1&steps={steps[0]}")
        assert (alone["times"][0], alone["coordinates"][0]) == (track["times"][0], track["coordinates"][0])


def test_a_track_through_several_owed_steps_is_answered_while_the_run_advances(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01)
        labs.advance(30)
        last = status_of(labs)["step"]
        wait_until(lambda: status_of(labs)["oldest"] > last, "the steps to leave the disks")
        steps = list(range(last - 3, last + 1))
        assert final_answer(labs, f"/v1/tracks?ids=1&steps={','.join(map(str, steps))}")["steps"] == steps


def test_a_shown_step_comes_back_beside_a_large_run_after_a_server_is_lost(tmp_path):
    with pool_of(tmp_path, "abcde", "--disk", "25MB") as labs:
        refused = labs.operate("submit", "--ic", "merger:n=900000", "--steps", 1900, check=False)
        needed, room = map(int, re.search(r"at least (\d+) MB of disk space, and the pool has (\d+) MB", refused.stderr).groups())
        labs.operate("submit", "--ic", f"merger:n={9000 * 97 * room // needed}", "--accuracy", 0.01, "--steps", 1900)
        labs.advance(3)
        labs.servers.pop("e").kill()
        labs.operate("remove", "e")
        labs.advance(3)
        shown = status_of(labs)
        wait_until(lambda: status_of(labs)["oldest"] > shown["step"], "the step to leave the disks")
        assert final_answer(labs, f"/v1/steps/{shown['step']}")["digest"] == shown["digest"]
        assert not any(entry["pinned"] for entry in json.loads(labs.request("a", "/v1/steps").body)["kept"])
        labs.advance(3)


@pytest.mark.parametrize("names, lost, particles", [("abcde", "de", 148800), ("abc", "c", 74100)])
def test_shown_steps_come_back_beside_an_oversized_run_after_a_third_of_the_servers_are_lost(tmp_path, names, lost, particles):
    with overfilled_pool(tmp_path, names, "25MB", particles) as labs:
        lose(labs, lost)
        for _ in range(2):
            shown = status_of(labs)
            wait_until(lambda: status_of(labs)["oldest"] > shown["step"], "the step to leave the disks", 30)
            assert b"no room to recompute" not in labs.request("a", f"/v1/steps/{shown['step']}").body
            assert final_answer(labs, f"/v1/steps/{shown['step']}")["digest"] == shown["digest"]
        labs.advance(3)
