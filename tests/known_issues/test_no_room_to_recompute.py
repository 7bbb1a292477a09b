"""After the loss of many servers, the disks cannot hold a shown step beside a run that nearly filled them."""

from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import pool_of, status_of, submit_largest_run_and_lose


def read_a_shown_step(labs):
    step = status_of(labs)["step"]
    wait_until(lambda: status_of(labs)["oldest"] > step, "the step to leave the disks", 30)
    return labs.request("a", f"/v1/steps/{step}")


def test_a_reader_does_not_make_the_run_wait_after_two_servers_of_five_are_lost(tmp_path):
    with pool_of(tmp_path, "abcde", "--disk", "25MB") as labs:
        submit_largest_run_and_lose(labs, "de")
        read_a_shown_step(labs)
        with known_issue("readers-make-the-run-wait", always=False):
            assert not any("the run waits for room meanwhile" in labs.log(name).read_text() for name in "abc")


def test_a_shown_step_comes_back_after_three_servers_of_six_are_lost(tmp_path):
    with pool_of(tmp_path, "abcdef", "--disk", "25MB") as labs:
        submit_largest_run_and_lose(labs, "def")
        answer = read_a_shown_step(labs)
        with known_issue("owed-step-never-comes-back", always=False):
            assert b"no room to recompute" not in answer.body
