"""Servers whose run takes over half of their memory have too little left for a replay beside it."""

from support.known_issue import known_issue
from support.simulator import finds


def test_a_replay_does_not_stop_a_run_that_takes_over_half_of_the_memory():
    is_broken = finds("a replay suspends the run", "replay-beside-a-large-run")
    with known_issue("replay-stops-a-large-run"):
        assert not is_broken
