"""About 190 simulated servers enrol while a small run goes on."""

from support.known_issue import known_issue
from support.simulator import finds


def test_no_server_has_too_many_peers():
    is_broken = finds("a server has too many peers", "mass-enrolment", "--servers", 200, "--particles", 400)
    with known_issue("too-many-peers-in-a-mass-enrolment"):
        assert not is_broken
