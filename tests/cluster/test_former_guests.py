"""A guest that has gone holds up no restart, and escapes neither a revocation nor the doubt about its work."""

import json
import signal

import pytest

from support.consortium import PEER_PORT
from support.program import wait_until
from support.restores import kill, start, wait_for_words
from support.stored_steps import pool_of, wait_for_step


@pytest.fixture
def labs(tmp_path):
    with pool_of(tmp_path, "abc") as pool:
        pool.operate("submit", "--ic", "plummer:n=200", "--steps", 3)
        wait_for_step(pool, 3)
        yield pool


def lend(labs, name, invitation):
    guest = labs.start(name, invitation, "--guest")
    labs.wait_for_members(*"abc", name)
    return guest


def take_back(labs, guest):
    guest.signal(signal.SIGTERM)
    guest.wait()
    wait_until(lambda: set(labs.states()) == set("abc"), "the guest's entry to go")


def kept_invitation(labs, name):
    return labs.folder / f"{name}.credentials" / "invitation.json"


def note_seed_as_release_0_6_did(labs, server, guest):
    invitation = json.loads(kept_invitation(labs, server).read_text())
    invitation["seeds"].append({"name": guest, "address": f"{labs.host(guest)}:{PEER_PORT}"})
    kept_invitation(labs, server).write_text(json.dumps(invitation))
    kept_invitation(labs, server).with_suffix(".sums").unlink(missing_ok=True)


def seeds_of(labs, name):
    return {seed["name"] for seed in json.loads(kept_invitation(labs, name).read_text())["seeds"]}


def restart_all(labs):
    kill(labs, "abc")
    start(labs, "abc")


def test_a_guest_is_never_noted_as_a_seed(labs):
    lend(labs, "job", labs.invite("lender"))
    labs.start("d", labs.invite("d"))
    labs.wait_for_members(*"abcd", "job")
    labs.start("e", labs.invite("e"))
    wait_until(lambda: kept_invitation(labs, "e").exists() and "d" in seeds_of(labs, "e"), "new seeds")
    assert seeds_of(labs, "e") == set("abcd")


def test_a_guest_that_is_a_seed_already_is_dropped_once_the_server_has_caught_up(labs):
    kill(labs, "c")
    note_seed_as_release_0_6_did(labs, "c", "job")
    start(labs, "c")
    wait_until(lambda: "job" not in seeds_of(labs, "c"), "new seeds")
    restart_all(labs)
    labs.wait_for_members(*"abc")


def test_the_operator_can_remove_a_seed_that_is_no_member(labs):
    kill(labs, "abc")
    start(labs, "ab")
    labs.start("c", labs.folder / "c.invitation", "--seed", f"job={labs.host('job')}:{PEER_PORT}")
    wait_for_words(labs, "a", "the seed job is no member")
    labs.operate("trust-disks")
    assert "no server is named job" in labs.operate("remove", "job", check=False).stderr
    labs.operate("remove", "job", "--force")
    restart_all(labs)
    labs.wait_for_members(*"abc")


def test_a_forced_removal_says_when_it_has_removed_no_member(labs):
    assert "no member is named typo" in labs.operate("remove", "typo", "--force").stderr
    assert "no member is named" not in labs.operate("remove", "c", "--force").stderr


def assert_refused(labs, invitation):
    assert labs.start("renamed", invitation).wait() == 2
    assert "its invitation ended" in labs.log("renamed").read_text()


def test_revoking_a_guest_that_has_gone_takes_its_lab_and_ends_its_invitation(labs):
    invitation = labs.invite("lender")
    take_back(labs, lend(labs, "laptop", invitation))
    for flags in [], ["--lab", "lneder"]:
        refused = labs.operate("revoke", "server", "laptop", *flags, check=False)
        assert refused.returncode == 2 and "--lab" in refused.stderr and "lender" in refused.stderr
    done = labs.operate("revoke", "server", "laptop", "--lab", "lender")
    assert "The lab lender needs a new invitation" in done.stdout
    assert_refused(labs, invitation)


def test_a_guest_that_becomes_a_member_may_have_worked_on_any_step(labs):
    def joining_steps():
        run, = json.loads(labs.signed_request("a", "/v1/admin/config?current=1").body)["runs"]
        return list(map(int, run.get("joined_after", {}).values()))

    invitation = labs.invite("lender")
    take_back(labs, lend(labs, "d", invitation))
    labs.start("d", invitation)
    labs.wait_for_members(*"abcd")
    assert joining_steps() == []
    labs.start("e", labs.invite("e"))
    labs.wait_for_members(*"abcde")
    assert joining_steps() == [3]
