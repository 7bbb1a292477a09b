"""A server that was away while the pool grew, and whose old peers have gone since, must not lead a pool of its own."""

import base64
import json
import signal
import time

import pytest

from support.consortium import Consortium
from support.program import driftwell, wait_until
from support.restores import IC, kill, send, start, status_of, wait_for_step


@pytest.fixture
def labs(tmp_path):
    """c is paused, and knows only a and b of the lab north, which are dead. d, e, f and g have gone on to step 20."""
    with Consortium(tmp_path, "abc") as labs:
        north = labs.invite("north")
        labs.start("a", north, "--found")
        labs.start("b", north)
        labs.start("c", labs.invite("c"))
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", IC, "--steps", 10)
        wait_for_step(labs, "abc", 10)
        send(labs, "c", signal.SIGSTOP)
        labs.servers["c"] = labs.servers.pop("c")  # The others are asked for the status first.
        wait_until(lambda: labs.states().get("c") == "down", "c to be left out")
        for name in "defg":
            labs.start(name, labs.invite(name))
        wait_until(lambda: sum(state in ("idle", "working") for state in labs.states().values()) == 6, "the newcomers")
        labs.operate("resume", "--steps", 20)
        wait_for_step(labs, "abdefg", 20)
        kill(labs, "ab")
        wait_until(lambda: status_of(labs, "d").get("leader") in list("defg"), "a newcomer to lead")
        yield labs


@pytest.mark.parametrize("flags", [[], ["--force"]])
def test_a_revocation_of_its_old_peers_gives_it_no_majority(labs, flags):
    driftwell("revoke", "--pool", labs.servers["d"].url, "lab", "north", *flags, env={"DRIFTWELL_KEY": str(labs.pool)})
    records = json.loads(labs.request("d", "/v1/admin/access").body)["records"]
    kill(labs, "defg")
    send(labs, "c", signal.SIGCONT)
    for record in records:
        assert labs.signed_request("c", "/v1/admin/access", base64.b64decode(record)).status == 200
    time.sleep(10)
    assert "no longer count" not in labs.log("c").read_text()
    assert not labs.request_succeeds("c", "/v1/runs?current=1")


def test_it_rejoins_when_the_leader_calls_it(labs):
    labs.servers["c"].kill()
    time.sleep(3)
    labs.servers["c"].start()
    wait_until(lambda: status_of(labs, "c").get("step") == 20, "c to rejoin", 60)


def test_a_pool_restarts_by_itself_after_a_majority_with_a_seed_was_revoked(tmp_path):
    with Consortium(tmp_path, "abc") as labs:
        north, south = labs.invite("north"), labs.invite("south", "--servers", 3)
        for name in "abcde":
            labs.start(name, north if name in "ab" else south, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcde")
        labs.operate("revoke", "lab", "south", "--force")
        labs.wait_for_members(*"ab")
        kill(labs, "ab")
        start(labs, "ab")
        wait_until(lambda: labs.request_succeeds("a", "/v1/runs?current=1"), "the pool to go on", 60)
