"""After the loss of many servers, disks that were too small for their run cannot hold a shown step beside it."""

from support.known_issue import known_issue
from support.simulator import finds


def test_a_reader_does_not_make_the_run_wait_after_two_servers_of_five_are_lost():
    is_broken = finds("a reader makes the run wait", "reader-after-two-losses")
    with known_issue("readers-make-the-run-wait"):
        assert not is_broken


def test_a_shown_step_comes_back_after_three_servers_of_six_are_lost():
    is_broken = finds("a shown step has no room", "reader-after-three-losses")
    with known_issue("owed-step-never-comes-back"):
        assert not is_broken
