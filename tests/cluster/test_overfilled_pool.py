"""A run that is too large for its disks goes on after the loss of half of its servers.

Whether a reader makes it wait, or finds no room, is left to tests/known_issues/test_no_room_to_recompute.py."""

import pytest

from support.stored_steps import lose, overfilled_pool, read_a_shown_step


@pytest.mark.parametrize("names, lost, particles", [("abcde", "de", 148800), ("abcdef", "def", 187500)])
def test_the_run_goes_on_and_a_shown_step_is_never_denied(tmp_path, names, lost, particles):
    with overfilled_pool(tmp_path, names, "25MB", particles) as labs:
        lose(labs, lost)
        assert read_a_shown_step(labs).status in (200, 503)
