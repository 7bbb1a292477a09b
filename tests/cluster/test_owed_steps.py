"""Steps that a status has just shown, on disks that have no room for the recent steps."""

import json
import re
import time

import pytest

from support.program import wait_until
from support.stored_steps import (largest_run, lose, overfilled_pool, pool_of, read_a_shown_step, status_of,
                                  submit_largest_run_and_lose, wait_for_step)


def test_a_step_that_a_status_shows_can_be_read_beside_a_run_that_fills_the_disks(tmp_path):
    with overfilled_pool(tmp_path, "abc", "44MB", 170000) as labs:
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


def require_a_shown_step(labs):
    """It may take longer than one request waits, but nothing else may be in its way."""
    shown = status_of(labs)
    wait_until(lambda: status_of(labs)["oldest"] > shown["step"], "the step to leave the disks", 30)

    def ask(name, path):
        answer = labs.request(name, path)
        assert answer.status == 200 or b"is being recomputed" in answer.body, answer.body
        return answer

    assert final_answer(labs, f"/v1/steps/{shown['step']}", ask)["digest"] == shown["digest"]


def count_waits_for_room(labs):
    return sum(labs.log(name).read_text().count("the run waits for room") for name in labs.servers)


def test_a_reader_does_not_make_the_largest_run_wait_after_a_server_is_lost(tmp_path):
    with pool_of(tmp_path, "abcd", "--disk", "25MB") as labs:
        submit_largest_run_and_lose(labs, "d")
        before, end = count_waits_for_room(labs), time.monotonic() + 45
        while time.monotonic() < end:
            assert b"no room" not in read_a_shown_step(labs).body
        assert count_waits_for_room(labs) == before


def test_the_largest_run_need_not_make_way_for_a_reader_after_two_servers_of_five_are_lost(tmp_path):
    with pool_of(tmp_path, "abcde", "--disk", "25MB") as labs:
        submit_largest_run_and_lose(labs, "de")
        require_a_shown_step(labs)
        assert not any("the run waits for room meanwhile" in labs.log(name).read_text() for name in "abc")


def test_a_shown_step_comes_back_beside_the_largest_run_after_three_servers_of_six_are_lost(tmp_path):
    with pool_of(tmp_path, "abcdef", "--disk", "25MB") as labs:
        submit_largest_run_and_lose(labs, "def")
        require_a_shown_step(labs)
        labs.advance(3)


def test_the_room_for_shown_steps_goes_neither_to_a_longer_run_nor_to_a_later_one(tmp_path):
    with pool_of(tmp_path, "abc", "--disk", "25MB") as labs:
        largest = largest_run(labs)
        labs.operate("submit", "--ic", f"plummer:n={2 * largest}", "--name", "idle", "--steps", 0)
        wait_for_step(labs, 0)
        assert "MB of disk space" in labs.operate("resume", "--steps", 1900, check=False).stderr
        assert status_of(labs)["run"]["last_step"] == 0
        labs.operate("delete", "idle")
        wait_until(lambda: largest_run(labs) >= largest * 0.97, "its room to be free")
        labs.operate("submit", "--ic", f"plummer:n={largest * 9 // 10}", "--accuracy", 0.01, "--steps", 1)
        wait_for_step(labs, 1)
        labs.operate("resume", "--steps", 1900)
        later = labs.operate("submit", "--ic", f"plummer:n={2 * largest}", "--steps", 0, check=False)
        assert "MB of disk space" in later.stderr
