"""The largest run that a pool accepts stays within its servers' --memory, as the kernel counts it."""

import contextlib
import os
import re
import signal
import threading
import time
from pathlib import Path

import pytest

from support.flooding import Flood, Flooding
from support.program import TIMEOUT_S, wait_until
from support.stored_steps import get_json, pool_of, status_of

MEMORY = 160_000_000
ROOM = (MEMORY - 64_000_000) * 3 // 4 // 260  # Particles for each server.


def memory_of(server):
    status = Path(f"/proc/{server.pid}/status").read_text()
    return {name: 1024 * int(kilobytes) for name, kilobytes in re.findall(r"(\w+):\s+(\d+) kB", status)}


def peak_bytes(server):
    """Without the pages of the program's files, which the kernel would drop before it enforced a limit."""
    memory = memory_of(server)
    return memory["VmHWM"] - memory["RssFile"]


def enforce(server, limit):
    """Kills the server once it has held more than the limit, as a control group would."""
    def watch():
        with contextlib.suppress(OSError, KeyError):  # The server has ended.
            while peak_bytes(server) <= limit:
                time.sleep(0.05)
            print(f"{server.name} is killed, since it has held {peak_bytes(server)} bytes")
            server.signal(signal.SIGKILL)

    threading.Thread(target=watch, daemon=True).start()


def test_the_largest_run_stays_within_the_limit(tmp_path):
    with pool_of(tmp_path, "abc", "--memory", MEMORY) as labs:
        for server in labs.servers.values():
            enforce(server, MEMORY)
        labs.operate("submit", "--ic", f"merger:n={3 * ROOM - 100}", "--steps", 4, "--balance", "fixed")
        wait_until(lambda: status_of(labs)["step"] == 4, "the last step", 3 * TIMEOUT_S)
        assert get_json(labs, "/v1/steps/4/sums")["count"] > 0
        assert max(map(peak_bytes, labs.servers.values())) <= MEMORY


def test_hot_slices_give_way_when_a_server_must_own_more(tmp_path):
    """Five servers have room for the slices that they back up. The three that are left do not."""
    with pool_of(tmp_path, "abcde", "--memory", MEMORY) as labs:
        for server in labs.servers.values():
            enforce(server, MEMORY)
        labs.operate("submit", "--ic", f"merger:n={5 * ROOM // 2}", "--balance", "fixed")
        for name in ("e", "d", None):
            goal = (status_of(labs)["step"] or 0) + 8
            wait_until(lambda: (status_of(labs)["step"] or 0) >= goal, "eight more steps", 3 * TIMEOUT_S)
            if name:
                assert peak_bytes(labs.servers[name]) <= MEMORY
                labs.servers[name].kill()
        assert max(peak_bytes(labs.servers[name]) for name in "abc") <= MEMORY


@pytest.mark.parametrize("particles", [
    2 * ROOM,
    pytest.param(5 * ROOM // 2, marks=pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"),
                                                         reason="it needs DRIFTWELL_LONG_TESTS=1"))])
def test_catalogues_and_pictures_on_all_servers_beside_a_large_move_stay_within_the_limit(tmp_path, particles):
    queries = [Flood("/v1/steps/newest/groups?min_count={n}", 3),
               Flood("/v1/steps/newest/projection?pixels=900&format=npy&width=9.{n}", 4),
               Flood("/v1/steps/newest/field", 3, ",".join(f"{x / 1000},0,1" for x in range(5000)).encode())]
    with pool_of(tmp_path, "abcde", "--memory", MEMORY) as labs, contextlib.ExitStack() as stack:
        for server in labs.servers.values():
            enforce(server, MEMORY)
        labs.operate("submit", "--ic", f"merger:n={particles}", "--accuracy", 0.01, "--balance", "fixed")
        tokens = [labs.operate("token", f"reader-{number}").stdout.strip() for number in range(len(queries))]
        labs.advance(1)
        for query, token in zip(queries, tokens):
            for name in "abc":
                stack.enter_context(Flooding(query, labs.host(name), token))
        for name, fault in ("e", signal.SIGTERM), ("d", signal.SIGKILL):
            labs.advance(10)
            assert peak_bytes(labs.servers[name]) <= MEMORY
            labs.servers[name].signal(fault)
        labs.advance(10)
        assert max(peak_bytes(labs.servers[name]) for name in "abc") <= MEMORY


def test_servers_give_back_the_memory_of_particles_that_they_no_longer_own(tmp_path):
    """There is no room for hot slices here, and dropping those would give memory back too."""
    with pool_of(tmp_path, "ab", "--memory", MEMORY) as labs:
        labs.operate("submit", "--ic", f"merger:n={3 * ROOM // 2}", "--steps", 3, "--balance", "fixed")
        wait_until(lambda: status_of(labs)["step"] == 3, "the last step", 3 * TIMEOUT_S)
        before = {server: memory_of(server)["RssAnon"] for server in labs.servers.values()}
        labs.operate("submit", "--ic", "merger:n=1000", "--steps", 1)
        wait_until(lambda: all(memory_of(server)["RssAnon"] < held / 2 for server, held in before.items()),
                   "half of the memory to be given back")


def test_servers_give_back_the_memory_of_a_side_run_that_has_finished(tmp_path):
    with pool_of(tmp_path, "ab") as labs:
        labs.operate("submit", "--ic", "merger:n=600000", "--steps", 3, "--balance", "fixed", "--share", 0.5)
        wait_until(lambda: status_of(labs)["step"] == 3, "the last step", 3 * TIMEOUT_S)
        wait_until(lambda: all(memory_of(each)["RssAnon"] < peak_bytes(each) / 2 for each in labs.servers.values()),
                   "half of the memory to be given back")
