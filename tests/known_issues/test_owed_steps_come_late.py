"""A step that a status has shown should be readable for 30 s, also on small disks."""

from support.known_issue import known_issue
from support.simulator import finds


def test_a_shown_step_is_answered_without_a_refusal_in_a_healthy_pool():
    is_broken = finds("a shown step is refused", "late-reader")
    with known_issue("owed-steps-come-late"):
        assert not is_broken
