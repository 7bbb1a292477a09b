"""Servers whose run takes most of their --memory have too little left for large answers, and for a replay."""

import contextlib
import re
import signal
from pathlib import Path

from floods import id_list
from support.flooding import Flood, Flooding
from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import pool_of, status_of

MEMORY = 160_000_000
ROOM = (MEMORY - 64_000_000) * 3 // 4 // 260  # Particles for each server.


def peak_bytes(server):
    """Without the pages of the program's files."""
    kilobytes = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{server.pid}/status").read_text()))
    return 1024 * (int(kilobytes["VmHWM"]) - int(kilobytes["RssFile"]))


def test_a_large_move_beside_large_answers_stays_within_the_limit(tmp_path):
    queries = [Flood("/v1/steps/latest/particles?sphere=0,0,0,1000.{n}", 4),
               Flood("/v1/steps/latest/nearest?count=100000&centre=0,0,0.{n}", 4),
               Flood("/v1/steps/newest/sums?sphere=0,0,0,1000.{n}", 4, id_list(100_000))]
    with pool_of(tmp_path, "abcde", "--memory", MEMORY) as labs, contextlib.ExitStack() as stack:
        labs.operate("submit", "--ic", f"merger:n={3 * ROOM - 100}", "--accuracy", 0.01)
        tokens = [labs.operate("token", f"reader-{number}").stdout.strip() for number in range(len(queries))]
        labs.advance(1)
        for query, token in zip(queries, tokens):
            for name in "abc":
                stack.enter_context(Flooding(query, labs.host(name), token))
        for name, fault in ("e", signal.SIGTERM), ("d", signal.SIGKILL):
            labs.advance(5)
            labs.servers[name].signal(fault)
        labs.advance(5)
        peak = max(peak_bytes(labs.servers[name]) for name in "abc")
        with known_issue("server-can-run-out-of-memory", always=False):
            assert peak <= MEMORY


def test_a_replay_does_not_stop_a_run_that_takes_over_half_of_the_memory(tmp_path):
    def epochs():
        return sum(labs.log(name).read_text().count(" opens with ") for name in "abc")

    with pool_of(tmp_path, "abc", "--memory", MEMORY) as labs:
        labs.operate("submit", "--ic", f"plummer:n={2 * ROOM}", "--accuracy", 0.01, "--balance", "fixed")
        wait_until(lambda: (status_of(labs)["oldest"] or 0) > 2, "step 2 to leave the disks")
        before = epochs()
        labs.operate("query", "replay", "--step", 2)
        with known_issue("replay-stops-a-large-run", always=False):
            assert epochs() == before, "the run was suspended"
