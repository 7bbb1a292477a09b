"""A submitter's runs should raise no alert for others."""

from support.known_issue import known_issue
from support.simulator import finds


def test_a_submitter_brings_back_its_replaced_run_without_an_alert():
    is_broken = finds("a submitter's run raises an alert for others", "submitters-run-brought-back")
    with known_issue("submitters-recovered-run-raises-an-alert"):
        assert not is_broken
