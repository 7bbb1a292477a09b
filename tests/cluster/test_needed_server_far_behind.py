"""A server that has missed megabytes of commits becomes needed for the majority, and the servers' link is slow."""

import os
import signal
import sys
from pathlib import Path

import pytest

from support.consortium import PEER_PORT
from support.own_network import run_in_own_network, shell
from support.program import wait_until
from support.stored_steps import pool_of

STEPS = int(os.environ.get("DRIFTWELL_MISSED_STEPS", 3000))
SLOW_CLASS = ["tc qdisc add dev lo root handle 1: htb",
              "tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000",
              "tc qdisc add dev lo parent 1:1 tbf rate 500kbit burst 8k latency 50ms"]


def slow_down_the_servers_link():
    shell(*(f"tc filter add dev lo parent 1: protocol ip u32 match ip {end} {PEER_PORT} 0xffff flowid 1:1"
            for end in ("sport", "dport")))


def go_on_with_a_server_that_is_far_behind(folder):
    with pool_of(folder, "abc") as labs:
        labs.servers["c"].signal(signal.SIGSTOP)  # After a restart, its vote would not suffice.
        labs.operate("submit", "--ic", "plummer:n=10", "--dt", 1e-6, "--keep-every", 1)
        wait_until(lambda: (labs.status().get("step") or 0) >= STEPS, "a long history", STEPS / 10)
        labs.servers["a"].kill()
        slow_down_the_servers_link()
        labs.servers["c"].signal(signal.SIGCONT)
        goal = max(labs.seen) + 100
        wait_until(lambda: (labs.status().get("step") or 0) >= goal, "the run to go on", 60 + STEPS / 50)
        assert "the pool needs c, which must first fetch many commits" in labs.log("b").read_text()


@pytest.mark.timeout(300 + STEPS // 8)
def test_a_needed_server_catches_up_over_a_slow_link(tmp_path):
    run_in_own_network(SLOW_CLASS, __file__, tmp_path)


if __name__ == "__main__":
    go_on_with_a_server_that_is_far_behind(Path(sys.argv[1]))
