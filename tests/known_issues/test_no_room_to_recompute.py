"""After the loss of many servers and a lower --disk, the disks cannot hold a shown step beside the run."""

from support.known_issue import known_issue
from support.stored_steps import lose, overfilled_pool, read_a_shown_step


def test_a_reader_does_not_make_the_run_wait_after_two_servers_of_five_are_lost(tmp_path):
    with overfilled_pool(tmp_path, "abcde", "25MB", 148800) as labs:
        lose(labs, "de")
        read_a_shown_step(labs)
        with known_issue("readers-make-the-run-wait", always=False):
            assert not any("the run waits for room meanwhile" in labs.log(name).read_text() for name in "abc")


def test_a_shown_step_comes_back_after_three_servers_of_six_are_lost(tmp_path):
    with overfilled_pool(tmp_path, "abcdef", "25MB", 187500) as labs:
        lose(labs, "def")
        answer = read_a_shown_step(labs)
        with known_issue("owed-step-never-comes-back", always=False):
            assert b"no room to recompute" not in answer.body
