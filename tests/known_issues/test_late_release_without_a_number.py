"""A release that names no pin reaches a server as the same bytes, whether it was sent now or long ago."""

import json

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


def test_a_deletion_that_a_proxy_has_held_up_ends_no_later_order_of_a_series(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--steps", 2, "--keep-every", 1, "--stay"))
    wait_until(lambda: runs.pool.step == 2, "the last step")

    def order():
        answer = runs.ask("", "series?query=sums&from=0&to=2", "POST")
        assert answer.status in (200, 201, 202)
        return "series/" + json.loads(answer.body)["id"]

    series = order()
    assert runs.ask("", series, "DELETE").status == 200
    assert order() == series
    runs.ask("", series, "DELETE")  # The first attempt at that deletion.
    with known_issue("late-release-without-a-number"):
        assert runs.get("", "series")["series"]
