"""Even in a small pool, a lab whose invitation states no number does not come to have half of the votes."""

import signal
import time

import pytest

from support.program import wait_until
from support.stored_steps import pool_of


@pytest.mark.parametrize("names, eager, others", [("abc", "a2", ["b2"]), ("ab", "b2", ["a2", "a3"])])
def test_a_plain_invitation_gives_no_lab_half_of_the_votes(tmp_path, names, eager, others):
    with pool_of(tmp_path, names) as labs:
        labs.start(eager, labs.invite(eager[0]))
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            assert eager not in labs.states()
            time.sleep(0.2)
        for name in others:
            labs.start(name, tmp_path / f"{name[0]}.invitation")
        labs.wait_for_members(*names, eager, *others)


@pytest.mark.parametrize("both_are_admitted", [False, True])
def test_a_stopped_newcomer_lets_no_lab_get_half_of_the_votes(tmp_path, both_are_admitted):
    with pool_of(tmp_path, "abc") as labs:
        def start(name):
            server = labs.start(name, tmp_path / f"{name[0]}.invitation")
            time.sleep(5)
            return server

        if both_are_admitted:  # Their requests overlap, so the leader lets the survivor into its epoch.
            start("c2").signal(signal.SIGSTOP)
        start("b2").kill()
        if both_are_admitted:
            labs.servers["c2"].signal(signal.SIGCONT)
        else:
            start("c2")
        time.sleep(25)
        assert sorted(labs.states()) == ["a", "b", "c"]
        labs.servers["b2"].start()
        labs.wait_for_members("a", "b", "c", "b2", "c2")


def test_a_server_that_had_to_wait_joins_as_a_guest(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        waiting = labs.start("b2", tmp_path / "b.invitation")
        time.sleep(5)
        waiting.kill()
        labs.start("b2", tmp_path / "b.invitation", "--guest")
        wait_until(lambda: "b2" in labs.states(), "the guest to join", 60)


@pytest.mark.parametrize("invitation_flags, server_flags", [(["--servers", 5], []), ([], ["--guest"])])
def test_a_server_that_had_to_wait_joins_with_a_new_invitation(tmp_path, invitation_flags, server_flags):
    with pool_of(tmp_path, "abc") as labs:
        waiting = labs.start("b2", tmp_path / "b.invitation")
        time.sleep(5)
        waiting.kill()
        labs.start("b2", labs.invite("b", *invitation_flags), *server_flags)
        labs.wait_for_members("a", "b", "c", "b2")
