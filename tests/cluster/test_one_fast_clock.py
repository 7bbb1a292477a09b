"""Clocks that are some minutes fast harm neither a join, a departure, an upload nor the commands after a crash."""

import time

import pytest

from support.clocks import HOUR, MINUTE, ConsortiumWithClocks
from support.program import driftwell, wait_until
from support.stored_steps import wait_for_step

IC = "plummer:n=2000,seed=5"


@pytest.fixture
def labs(tmp_path):
    with ConsortiumWithClocks(tmp_path, "abc") as consortium:
        yield consortium


def form_one_by_one(labs, names):
    """The founder leads, and the others have had no election in which to hear each other's dates."""
    for count, name in enumerate(names, 1):
        labs.start(name, labs.invite(name), *(["--found"] if count == 1 else []))
        labs.wait_for_members(*names[:count])


@pytest.mark.parametrize("fast", ["b", "cd"])
def test_servers_whose_clocks_are_past_a_newcomers_deadline_stay_in_the_pool(labs, fast):
    for name in fast:
        labs.clocks.set(name, HOUR)
    form_one_by_one(labs, "abcd")
    labs.operate("submit", "--ic", IC)
    labs.advance()
    labs.start("e", labs.invite("e", "--expires", "30m"))
    labs.wait_for_members(*"abcde")
    labs.advance(10)
    assert not any("had expired" in labs.log(name).read_text() for name in fast)


def test_a_revocation_ends_an_invitation_that_was_written_under_a_fast_clock(labs):
    labs.form("abc")
    labs.clocks.set("operator", HOUR)
    old = labs.invite("x").rename(labs.folder / "old.invitation")
    labs.clocks.set("operator", 0)
    labs.start("x", old)
    labs.wait_for_members(*"abcx")
    labs.operate("revoke", "server", "x")
    again = labs.start("y", old)
    wait_until(lambda: not again.alive() or "y" in labs.states(), "its verdict")
    assert "y" not in labs.states() and "ask for a new one" in labs.log("y").read_text()
    labs.start("z", labs.invite("x"))
    labs.wait_for_members(*"abcz")


def test_a_leader_whose_clock_is_slow_refuses_an_expired_invitation(labs):
    labs.clocks.set("a", -4 * MINUTE)
    form_one_by_one(labs, "abc")
    labs.clocks.set("operator", -3 * MINUTE)
    newcomer = labs.start("d", labs.invite("d", "--expires", "1m"))
    wait_until(lambda: not newcomer.alive() or "expired" in labs.log("d").read_text(), "the refusal")
    assert "expired" in labs.log("d").read_text() and "d" not in labs.states()


def test_a_server_that_has_just_started_under_a_fast_clock_leaves(labs):
    labs.clocks.set("d", 4 * MINUTE)
    labs.form("abcd")
    labs.operate("leave", "d")
    wait_until(lambda: not labs.servers["d"].alive(), "d to exit")
    assert labs.servers["d"].wait() == 0


def test_a_founder_with_a_fast_clock_leaves_after_a_restart(labs):
    labs.clocks.set("a", HOUR)
    form_one_by_one(labs, "abcd")
    labs.restart("a")
    wait_until(lambda: labs.request_succeeds("a", "/v1/runs?current=1"), "a to rejoin")
    labs.wait_for_members(*"abcd")
    labs.operate("leave", "a")
    wait_until(lambda: not labs.servers["a"].alive(), "a to exit", 30)
    assert labs.servers["a"].wait() == 0


@pytest.mark.parametrize("error", [HOUR, -HOUR])
def test_a_server_with_a_wrong_clock_takes_its_copy_of_a_file(labs, tmp_path, error):
    labs.form("abc")
    labs.clocks.set("b" if labs.status()["leader"] == "c" else "c", error)
    driftwell("evolve", "--ic", IC, "--steps", 0, "--out", tmp_path / "ic.hdf5")
    labs.operate("submit", "--ic", tmp_path / "ic.hdf5", "--steps", 3)
    wait_for_step(labs, 3)


@pytest.mark.parametrize("names", ["abc", "acb"])  # In one of these, the last to join is the next leader.
def test_commands_pass_when_a_fast_clock_takes_over_from_a_dead_leader(labs, names):
    labs.clocks.set(names[-1], HOUR)
    form_one_by_one(labs, names)
    labs.operate("submit", "--ic", IC)
    labs.advance()
    time.sleep(5)  # A server that has only just joined is not the first to stand for election.
    labs.servers["a"].kill()
    wait_until(lambda: labs.status().get("leader") not in (None, "a"), "a new leader")
    labs.operate("pause")
