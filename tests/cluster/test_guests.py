"""Lent servers come and go, and cost the pool neither its majority nor a place in its membership."""

import json
import signal
import time
import uuid

import pytest

from support.program import driftwell, wait_until
from support.stored_steps import alerts_with, pool_of, status_of, wait_for_step


@pytest.fixture
def labs(tmp_path):
    with pool_of(tmp_path, "abc") as pool:
        yield pool


def gauge(labs, name):
    lines = labs.request("a", "/metrics").body.decode().splitlines()
    return next((float(line.split()[-1]) for line in lines if line.startswith(name + " ")), None)


def test_batch_jobs_leave_quickly_and_give_their_place_to_the_next(labs):
    labs.operate("submit", "--ic", "plummer:n=500", "--balance", "scrambled", "--steps", 5)
    invitation = labs.invite("lender", "--servers", 1)
    for job in 1, 2, 3:
        guest = labs.start(f"job{job}", invitation, "--guest")
        labs.wait_for_members(*"abc", guest.name)
        assert [server["name"] for server in status_of(labs)["servers"] if server["guest"]] == [guest.name]
        assert (gauge(labs, "driftwell_members"), gauge(labs, "driftwell_guests")) == (3, 1)
        labs.operate("resume", "--steps", 10 * job)
        wait_for_step(labs, 10 * job)
        began = time.monotonic()
        guest.signal(signal.SIGTERM)
        assert guest.wait() == 0 and time.monotonic() - began < 20
        labs.wait_for_members(*"abc")

    # The pool has forgotten the jobs, but not that their lab has worked on the run.
    labs.operate("revoke", "lab", "lender")
    assert "unconfirmed" in json.loads(labs.signed_request("a", "/v1/admin/config?current=1").body)["notes"]


def test_a_server_that_the_pool_depends_on_cannot_be_a_guest(labs, tmp_path):
    invitation = labs.invite("d")
    member = labs.start("d", invitation)
    labs.wait_for_members(*"abcd")
    member.kill()
    member.start("--guest")
    assert member.wait() == 2 and "remove it before it becomes a guest" in labs.log("d").read_text()

    def refusal(name, folder):
        done = driftwell("server", "--guest", "--name", name, "--dir", folder, "--invitation", invitation, "--address",
                         labs.host("spare"), check=False)
        assert done.returncode == 2
        return done.stderr
    assert "one of the pool's seeds" in refusal("a", tmp_path / "spare")
    assert "is in memory" in refusal("spare", f"/dev/shm/{uuid.uuid4()}")


def test_an_alert_says_when_one_more_loss_would_end_the_majority(labs):
    labs.start("job", labs.invite("lender"), "--guest")
    labs.wait_for_members(*"abc", "job")
    assert status_of(labs)["alerts"] == []
    labs.servers["c"].kill()
    alert, = wait_until(lambda: alerts_with(labs, "one more loss would end the majority"), "the alert")
    assert "2 of the 3 members" in alert and "Bring back c," in alert
    wait_until(lambda: gauge(labs, "driftwell_members_present") == 2, "the guest not to count")
    labs.servers["c"].start()
    wait_until(lambda: status_of(labs)["alerts"] == [], "the alert to end")
