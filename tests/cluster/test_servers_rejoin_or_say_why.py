"""A server that cannot be in the pool says so and ends, and one that can is kept out by no other's mishap."""

import shutil
import signal
import subprocess
import time

import pytest

from support.consortium import Consortium
from support.program import BINARY, wait_until
from support.restores import kill, start, wait_for_words
from support.stored_steps import pool_of, wait_for_step


@pytest.fixture
def labs(tmp_path):
    with pool_of(tmp_path, "abc") as pool:
        pool.operate("submit", "--ic", "plummer:n=200", "--steps", 3)
        wait_for_step(pool, 3)
        yield pool


@pytest.mark.parametrize("sound, damaged", [(b'"name": "b"', b'"name": "x"'), (b"{", b"[")])
def test_a_damaged_invitation_is_replaced_by_the_given_one(labs, sound, damaged):
    kill(labs, "abc")
    kept = labs.folder / "c.credentials" / "invitation.json"
    assert sound in kept.read_bytes()
    kept.write_bytes(kept.read_bytes().replace(sound, damaged, 1))
    start(labs, "abc")
    labs.wait_for_members(*"abc")
    assert "invitation.json is damaged" in labs.log("c").read_text()


def test_trust_disks_works_through_a_seed_with_an_empty_disk(tmp_path):
    with Consortium(tmp_path, ["a"]) as labs:
        for name in "abcde":
            labs.start(name, labs.invite(name), *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcde")
        kill(labs, "abcde")
        shutil.rmtree(labs.servers["a"].dir)
        start(labs, "acde")
        wait_for_words(labs, "d", "4 of 5 servers are back")
        labs.operate("trust-disks")
        wait_until(lambda: labs.request_succeeds("a", "/v1/runs?current=1"), "a leader")


def start_until_its_invitation_has_expired(labs, name, *flags):
    server = labs.start(name, labs.invite(name, "--expires", "12s"), *flags)
    expired = time.monotonic() + 13
    labs.wait_for_members(*labs.servers)
    time.sleep(max(0, expired - time.monotonic()))
    return server


def test_a_second_founding_makes_no_true_member_exit(labs):
    member = start_until_its_invitation_has_expired(labs, "d")
    kill(labs, "abcd")
    for folder in "a", "a.credentials":
        shutil.rmtree(labs.folder / folder)
    start(labs, "a")
    wait_until(lambda: labs.request_succeeds("a", "/v1/runs?current=1"), "the second pool to have a leader")
    start(labs, "d")
    wait_until(lambda: not member.alive() or "so this server stays" in labs.log("d").read_text(), "its verdict")
    assert member.alive()


def test_a_dropped_guest_whose_invitation_has_expired_ends_and_says_why(labs):
    guest = labs.start("job", labs.invite("job", "--expires", "20s"), "--guest")
    labs.wait_for_members(*"abc", "job")
    guest.signal(signal.SIGSTOP)
    wait_until(lambda: set(labs.states()) == set("abc"), "the guest to be dropped")
    guest.signal(signal.SIGCONT)
    assert guest.wait() == 2
    assert "its invitation has expired" in labs.log("job").read_text()


def test_a_killed_guest_needs_a_new_invitation_once_its_own_has_expired(labs):
    guest = start_until_its_invitation_has_expired(labs, "job", "--guest")
    guest.kill()
    guest.start()
    wait_until(lambda: not guest.alive(), "the guest to end", 30)
    assert guest.wait() == 2
    assert "its invitation has expired" in labs.log("job").read_text()
    labs.start("job", labs.invite("job"), "--guest")
    wait_until(lambda: labs.request_succeeds("job", "/v1/runs?current=1"), "the guest to rejoin")


def test_a_server_that_restarts_during_its_removal_ends_with_it(labs):
    leaver = labs.start("d", labs.invite("d"))
    labs.wait_for_members(*"abcd")
    labs.operate("submit", "--ic", "plummer:n=2000")
    labs.advance(30)
    with subprocess.Popen([BINARY, "remove", "--pool", labs.pool, "d"], stderr=subprocess.DEVNULL) as removal:
        wait_until(lambda: labs.states().get("d") == "draining", "the removal to begin")
        time.sleep(2)
        removal.kill()
    leaver.kill()
    leaver.start()
    wait_until(lambda: not leaver.alive() or labs.states().get("d") in ("working", "idle"), "it to end or enrol", 150)
