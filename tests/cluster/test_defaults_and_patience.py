"""A plain invitation cannot outvote a pool, and valid commands outlast what passes."""

import signal
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.program import wait_until
from support.runs import Runs
from support.stored_steps import get_json, pool_of, status_of


def test_a_lab_gets_half_of_the_votes_only_by_the_operators_word(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        plain = labs.invite("x")
        for name in "x1", "x2", "x3":
            labs.start(name, plain)
        wait_until(lambda: len(labs.states()) >= 5, "two of them to join")
        time.sleep(5)
        assert len(labs.states()) == 5 and all(server.alive() for server in labs.servers.values())
        labs.start("a2", labs.invite("a"))
        labs.wait_for_members(*"abc", "a2", "x1", "x2", "x3")
        labs.start("x4", labs.invite("x", "--servers", 4))
        labs.wait_for_members(*"abc", "a2", "x1", "x2", "x3", "x4")


def test_a_removal_outlasts_a_stall_of_most_servers_and_blames_no_leader(tmp_path):
    with pool_of(tmp_path, "abcde") as labs, ThreadPoolExecutor() as threads:
        labs.operate("submit", "--ic", "plummer:n=4000", "--dt", 1e-4)
        labs.advance(10)
        leader = status_of(labs)["leader"]
        *stalling, leaver = [name for name in "abcde" if name != leader]
        removal = threads.submit(labs.operate, "remove", leaver, check=False)
        time.sleep(18)  # The removal waits for the recent steps to expire, and its first request has run out by now.
        for name in stalling:
            labs.servers[name].signal(signal.SIGSTOP)
        time.sleep(5)
        for name in stalling:
            labs.servers[name].signal(signal.SIGCONT)
            time.sleep(3)
        done = removal.result()
    assert done.returncode == 0 and "no leader has answered" not in done.stderr.partition("\n")[0], done.stderr


def test_only_a_snapshots_file_can_be_continued(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--steps", 1, "--snapshot-every", 1, "--stay"))

    def rest_of(url):
        headers = {"Authorization": f"Bearer {runs.pool.token}", "Range": "bytes=100-"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(urllib.request.Request(url, headers=headers))

    with pytest.raises(urllib.error.HTTPError, match="400"):
        rest_of(runs.pool.servers[0].url + "/v1/steps/latest/particles?format=npy")
    files = wait_until(lambda: runs.get("", "snapshots")["files"], "a snapshot")
    assert rest_of(files[0]["url"]).status == 200


def test_a_servers_url_may_end_in_a_slash(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        url = labs.servers["c"].url.replace(labs.host("c"), labs.host("d"))
        labs.start("d", labs.invite("d"), "--url", url + "/")
        labs.wait_for_members(*"abcd")
        assert url in [server["url"] for server in get_json(labs, "/v1/status")["servers"]]
