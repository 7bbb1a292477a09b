"""Without --servers, a lab has more than one vote only while it stays under half."""

import time

from support.consortium import Consortium
from support.known_issue import known_issue


def test_a_stopped_newcomer_lets_no_lab_get_half_of_the_votes(tmp_path):
    with Consortium(tmp_path, ["a1", "b1", "c1"]) as labs:
        invitations = {lab: labs.invite(lab) for lab in "abc"}
        for lab in "abc":
            labs.start(f"{lab}1", invitations[lab], *(["--found"] if lab == "a" else []))
        labs.wait_for_members("a1", "b1", "c1")
        waiting = labs.start("b2", invitations["b"])
        time.sleep(5)
        waiting.kill()
        labs.start("c2", invitations["c"])
        time.sleep(25)
        with known_issue("stopped-newcomer-lends-its-vote"):
            assert sorted(labs.states()) == ["a1", "b1", "c1"]
