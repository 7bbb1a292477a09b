"""A release that names no pin reaches a server as the same bytes, whether it was sent now or long ago."""

from support.known_issue import known_issue
from support.program import wait_until
from support.runs import Runs


def test_a_release_that_a_proxy_has_held_up_ends_no_newer_pin(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--steps", 2, "--keep-every", 1, "--stay"))
    wait_until(lambda: runs.pool.step == 2, "the last step")
    for method in "POST", "DELETE", "POST":
        assert runs.ask("", "steps/1/pin", method).status == 200
    runs.ask("", "steps/1/pin", "DELETE")  # The first attempt at that release.
    with known_issue("late-release-without-a-number"):
        assert runs.ask("", "steps/1/pin?pin=0", "DELETE").status == 202  # There is a pin, with another number.
