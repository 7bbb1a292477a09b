"""A forced revocation ends the revoked servers' pool, a removal is no pardon, and a withdrawn revocation is over."""

import os
import subprocess
import time

import pytest

from support.consortium import Consortium
from support.program import BINARY, FAULTY_BINARY, wait_until
from support.restores import kill, start
from support.stored_steps import pool_of


def test_a_revoked_majority_stops_even_if_the_others_cannot_lead_yet(tmp_path):
    with Consortium(tmp_path, "abx") as labs:
        theirs = labs.invite("theirs", "--servers", 3)
        for name in "abxyz":
            labs.start(name, labs.invite(name) if name in "ab" else theirs, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abxyz")
        labs.operate("submit", "--ic", "plummer:n=300")
        labs.advance()
        labs.servers["b"].kill()
        with subprocess.Popen([BINARY, "revoke", "--pool", labs.pool, "lab", "theirs", "--force"]) as revoking:
            try:
                wait_until(lambda: not any(labs.request_succeeds(name, "/v1/runs") for name in "xyz"),
                           "the revoked servers to stop answering", 60)
            finally:
                revoking.kill()
        labs.servers["b"].start()
        labs.wait_for_members(*"ab")


def test_a_barred_server_that_is_removed_while_it_is_down_comes_back_barred(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "merger:n=4000,seed=22")
        command = [FAULTY_BINARY, "server", *labs.flags("d", labs.invite("d"))]
        labs.launch("d", command, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})
        wait_until(lambda: labs.states().get("d") == "barred", "it to be barred")
        labs.servers["d"].kill()
        labs.operate("remove", "d", "--force")
        labs.servers["d"].start()  # It computes rightly now, so no audit bars it anew.
        assert wait_until(lambda: (state := labs.states().get("d")) in ("barred", "working", "idle") and state,
                          "it to join") == "barred"
        labs.operate("pardon", "d")
        wait_until(lambda: labs.states().get("d") == "working", "it to work again")


@pytest.mark.parametrize("lab", ["x", "another"])
def test_a_server_that_was_let_back_in_outlasts_the_refusal_of_one_that_missed_that(tmp_path, lab):
    with pool_of(tmp_path, "abcdx") as labs:
        labs.operate("submit", "--ic", "plummer:n=300")
        if lab != "x":
            labs.servers["c"].kill()
        labs.operate("revoke", "lab", "x")
        labs.servers["x"].kill()
        if lab == "x":
            labs.servers["c"].kill()
            labs.operate("revoke", "--undo", "lab", "x")
        labs.start("x", labs.invite(lab))
        wait_until(lambda: labs.states().get("x") in ("working", "idle"), "x to be back")
        labs.advance(20)
        kill(labs, "abdx")
        logged = len(labs.log("c").read_text())
        start(labs, "cx")
        wait_until(lambda: "refused x" in labs.log("c").read_text()[logged:], "c to refuse x")
        time.sleep(7)  # A refusal counts after 5 s.
        start(labs, "abd")
        assert labs.servers["x"].alive()
        labs.wait_for_members(*"abcdx")
