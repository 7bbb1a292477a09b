"""The digests of old steps survive damage to running servers' files, and the removal of a server that is down."""

import json
import os
import signal
from unittest import mock

import pytest

from support.file_faults import with_file_faults
from support.program import wait_until
from support.stored_steps import alerts_with, get_json, pool_of, status_of, wait_for_step

STEPS = 6500  # The pool thins out all commits but the last 4,096.


def file_of(labs, name):
    return next(labs.servers[name].dir.glob("digests/run-*"), None)


def has_all_digests(labs, name):
    data = file.read_bytes() if (file := file_of(labs, name)) else b""
    return len(data) == 24 * (STEPS + 1) and bytes(24) not in data


@pytest.fixture
def labs(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=8", "--dt", 2e-6, "--steps", STEPS - 600, "--audit-share", 0)
        wait_for_step(labs, STEPS - 600)
        # A history is thinned every 512 commits, and keeps those of the steps that are still held.
        wait_until(lambda: get_json(labs, "/v1/status")["oldest"] > 3, "the earliest steps to go")
        labs.operate("resume", "--steps", STEPS)
        wait_until(lambda: all(has_all_digests(labs, name) for name in "abc"), "every server to have every digest")
        yield labs


def test_a_lost_file_is_fetched_again(labs):
    file_of(labs, "a").unlink()
    wait_until(lambda: has_all_digests(labs, "a"), "the digests to be fetched again", 60)


def test_a_server_that_is_down_is_not_removed_with_the_last_digests(labs):
    labs.servers.pop("c").kill()
    for name in "ab":
        file_of(labs, name).unlink()
    done = labs.operate("remove", "c", check=False)
    assert done.returncode != 0 and "digests" in done.stderr


def test_a_series_and_a_replay_wait_for_the_only_server_with_their_digest(labs):
    def post(path):
        return wait_until(lambda: (answer := labs.request("a", path, b"")).status not in (429, 503) and answer, path)

    assert 3 not in [commit["step"] for commit in get_json(labs, "/v1/history")["commits"]]
    absent = labs.servers.pop("c")
    absent.kill()
    for name in "ab":
        file_of(labs, name).unlink()
    series = "/v1/series/" + json.loads(post("/v1/series?query=sums&from=3&to=3").body)["id"]
    for path, body in (series, None), ("/v1/steps/3/replay", b""):
        refusal = wait_until(lambda: b"digest" in (answer := labs.request("a", path, body)).body and answer, "an error")
        assert refusal.status == 503, refusal.body
    labs.servers["c"] = absent
    absent.start()
    assert get_json(labs, series)["steps"] == [3]


def test_an_overdue_snapshot_waits_for_the_only_server_with_its_digest(tmp_path):
    released = tmp_path / "released"
    hung = with_file_faults(tmp_path, HUNG_FOLDER="/snapshots/run-", HUNG_UNTIL=released)
    with mock.patch.dict(os.environ, hung), pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=2", "--dt", 2e-6, "--steps", STEPS - 600, "--audit-share", 0,
                     "--snapshot-every", 71)
        wait_for_step(labs, STEPS - 600)
        wait_until(lambda: get_json(labs, "/v1/status")["oldest"] > 2000, "the earliest steps to go")
        labs.operate("resume", "--steps", STEPS)
        wait_until(lambda: all(has_all_digests(labs, name) for name in "abc"), "every server to have every digest")
        absent = labs.servers.pop(max(set("abc") - {status_of(labs)["leader"]}))
        absent.kill()
        for name in labs.servers:
            file_of(labs, name).unlink()
        released.touch()

        def outcome():
            has_waited = any("of run run-1 waits" in labs.log(name).read_text() for name in labs.servers)
            return alerts_with(labs, "digest") or (has_waited and "it waits")
        assert wait_until(outcome, "a snapshot whose commit has been thinned out") == "it waits"
        labs.servers[absent.name] = absent
        absent.start()
        listing = wait_until(lambda: not (found := get_json(labs, "/v1/snapshots"))["pending"] and found, "snapshots")
        assert listing["missing_steps"] == []


def test_a_replay_is_refused_for_good_if_every_server_lacks_its_digest(labs):
    for server in labs.servers.values():  # Otherwise one could fetch its file again before the others have lost theirs.
        server.signal(signal.SIGSTOP)
    for name in "abc":
        file_of(labs, name).unlink()
    for server in labs.servers.values():
        server.signal(signal.SIGCONT)
    path = "/v1/steps/3/replay"
    refusal = wait_until(lambda: (answer := labs.request("a", path, b"")).status != 503 and answer, "an error")
    assert refusal.status == 409 and b"no server has the digest" in refusal.body
