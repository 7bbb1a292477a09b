"""A server that wakes after its backup has been taken in should be the one that exits. It is a race, so this often passes."""

from cluster.test_namesakes import await_refusal, labs, restore_c_elsewhere_and_wake_it  # noqa: F401


def test_the_old_process_exits_even_if_its_links_still_count(labs):
    restore_c_elsewhere_and_wake_it(labs, 0)
    await_refusal(labs, "c")
    labs.advance()
    labs.wait_for_members(*"abc")
