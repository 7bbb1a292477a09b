"""A hostile voter or leader forges the log: its numbers, its commits, and who votes in etcd. Nothing outlasts its
revocation, except that false commits spoil the steps since the last checkpoint."""

import contextlib
import socket
import ssl
import time

import pytest

from support.consortium import PEER_PORT
from support.hostile import (HONEST, HOSTILE, IC, KEEP_EVERY, MAX_INDEX, links_to, pb, pool_with_hostile_lab,
                             require_whole_pool, revoke_and_require_recovery, server_id)
from support.hostile_leader import hostile_leader
from support.hostile_voter import add_member, propose_to_etcd, put, two_voters
from support.program import evolve_digests, wait_until
from support.stored_steps import get_json, status_of

HUGE = 2**64 - 1
MAX_EARLY_ENTRIES = 16


@pytest.fixture
def labs(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as consortium:
        yield consortium


def address_of(labs, name):
    return f"{labs.host(name)}:{PEER_PORT}"


def newest_head(labs, generation, **fields):
    """In the true leader's name. No true head is later, so a server ignores those for a while."""
    leader = wait_until(lambda: labs.status().get("leader"), "a leader")
    return pb.Head(generation=generation, term=HUGE, beat=HUGE, leader={"server": server_id(leader)}, **fields)


def false_commits(true_commit, count):
    commits = [pb.Commit.FromString(true_commit.SerializeToString()) for _ in range(count)]
    for ahead, commit in enumerate(commits, 1):
        commit.step, commit.epoch = true_commit.step + ahead, HUGE
        commit.tally.state_low ^= ahead
    return commits


def revoke_and_go_back_to_a_kept_step(labs):
    """The steps up to that one must be as they were, and a branch from it must make a whole pool."""
    assert "removed 1 enrolled servers" in labs.operate("revoke", "lab", HOSTILE).stdout
    for name in HONEST:
        wait_until(lambda name=name: labs.request_succeeds(name, f"/v1/steps/{KEEP_EVERY}/sums"), "the kept step", 30)
    commits = get_json(labs, "/v1/history?from=0")["commits"]
    assert [commit["digest"] for commit in commits[:KEEP_EVERY + 1]] == evolve_digests(IC, KEEP_EVERY)
    labs.operate("submit", "--branch", KEEP_EVERY, "--name", "branch", "--replace")
    wait_until(lambda: status_of(labs)["run"]["name"] == "branch", "the branch to begin")
    require_whole_pool(labs)


# ---- As a voter ----

def write_as_a_voter(labs, link, voter, other_voter, entries):
    """Any member can make itself a voter for a moment, with a round that lists it."""
    def has_written():
        generation = link.read_state(voter).servers[0].promised
        link.send_round(voter, head=newest_head(labs, generation),
                        voters={server_id(name): address_of(labs, name) for name in (*HONEST, HOSTILE)})
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            propose_to_etcd(labs, HOSTILE, HOSTILE, voter, entries, sender=other_voter)
            return True
        return False

    wait_until(has_written, "etcd to take the entries")


@pytest.mark.parametrize("forged_commits", [0, 1000])
def test_a_voter_writes_an_entry_with_the_last_index(labs, forged_commits):
    voter, other_voter = two_voters(labs)
    with links_to(labs, [voter]) as links:
        copy = links[voter].read_state(voter).copy
        commits = [*copy.commits, *false_commits(copy.commits[-1], forged_commits)]
        copy.config.revision = MAX_INDEX
        entry = pb.Entry(index=MAX_INDEX, config=copy.config, commits=commits, history_end=commits[-1].step + 1,
                         epoch=HUGE, basis={})
        head = newest_head(labs, copy.config.epoch, index=MAX_INDEX)
        write_as_a_voter(labs, links[voter], voter, other_voter,
                         [put("entry/7", entry.SerializeToString()), put("head", head.SerializeToString())])
    wait_until(lambda: int(get_json(labs, "/v1/admin/config")["epoch"]) != head.generation, "another generation")
    if forged_commits:
        assert status_of(labs)["step"] >= commits[-1].step, "the false commits were not believed"
        revoke_and_go_back_to_a_kept_step(labs)
    else:
        revoke_and_require_recovery(labs)


def test_a_voter_adds_a_member_to_etcd(labs):
    """The honest members then call an address of its choice, but only until the revocation."""
    voter, other_voter = two_voters(labs)
    with socket.create_server((labs.host(HOSTILE), 0)) as listener, links_to(labs, [voter]) as links:
        url = "http://{}:{}".format(*listener.getsockname())
        write_as_a_voter(labs, links[voter], voter, other_voter, [add_member(7, url)])
        listener.settimeout(30)
        listener.accept()[0].close()
    revoke_and_require_recovery(labs)
    with socket.create_server((labs.host(HOSTILE), int(url.rsplit(":")[-1]))) as listener, pytest.raises(TimeoutError):
        listener.settimeout(2)
        listener.accept()


# ---- As the leader ----

def test_a_leader_with_the_highest_numbers(labs):
    with hostile_leader(labs) as leader:
        stored = {"run": leader.run.id, "step": HUGE, "epoch": HUGE}
        standings = leader.commit(index=MAX_INDEX, epoch=HUGE, stored=stored)
        assert [each.servers[0].applied for each in standings.values()] == [MAX_INDEX] * len(HONEST)
        for name, link in leader.links.items():
            head = link.head(leader.generation, term=HUGE, beat=HUGE, index=HUGE)
            link.send_round(name, head=head, shown=HUGE, has_quorum=True, suspicion_timeout_ms=2**32 - 1,
                            voters={server_id(each): address_of(labs, each) for each in HONEST})
            assert link.poll(name, kind="OPEN", head=head, epoch=leader.generation + MAX_INDEX).servers[0].willing
    revoke_and_require_recovery(labs)


@pytest.mark.parametrize("victims", [HONEST, HONEST[:2]])
def test_a_leader_commits_false_steps(labs, victims):
    with hostile_leader(labs) as leader:
        leader.links = {name: leader.links[name] for name in victims}
        commits = false_commits(leader.commits[-1], 20)
        leader.commit(commits, history_end=commits[-1].step + 1, index=MAX_INDEX)
    revoke_and_go_back_to_a_kept_step(labs)


def test_a_leader_is_removed_while_the_pool_recomputes_its_invented_step(labs):
    with hostile_leader(labs) as leader:
        leader.commit([leader.false_commit(2**40)], history_end=2**40 + 1)
    wait_until(lambda: "it is being recomputed" in str(labs.status()), "the pool to recompute the step")
    revoke_and_go_back_to_a_kept_step(labs)


# ---- In the true leader's name ----

def test_entries_out_of_turn_crowd_out_no_true_one(labs):
    with links_to(labs, [name for name in HONEST if name != labs.status()["leader"]]) as links:
        for name, link in links.items():
            head = {"generation": link.read_state(name).servers[0].promised, "leader": {"server": server_id(name)}}
            for ahead in range(2 * MAX_EARLY_ENTRIES):
                link.send_round(name, head=head, entry={"index": MAX_INDEX - ahead})
    labs.advance(20)
    revoke_and_require_recovery(labs)


def test_forged_seats_and_lists_of_voters(labs):
    bait = labs.folder / "bait"
    bait.touch()
    awkward = ["", "[[:", "a:1,b=unix://c:2", "--data-dir=/:1", f"../../../../../..{bait}", "x" * 5000 + ":1", "data"]
    lists = [dict(enumerate(awkward, 1)), {number: f"127.0.0.1:{number}" for number in range(1, 30000)}, {1: "a:1"}]
    with links_to(labs) as links:
        for number, addresses in enumerate(lists, 1):
            for name, link in links.items():
                own = link.read_state(name).servers[0]
                voters = {**addresses, server_id(name): address_of(labs, name)}
                members = [{"id": server, "address": address, "is_learner": server == server_id(name)}
                           for server, address in voters.items()]
                seat = {"server": server_id(name), "incarnation": own.incarnation, "member": number, "members": members}
                assert link.send_round(name, head=newest_head(labs, own.promised), voters=voters, seat=seat)
            time.sleep(1)
    revoke_and_require_recovery(labs)
    assert bait.is_file()
