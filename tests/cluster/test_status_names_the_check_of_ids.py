"""All IDs of a file pass through the leader before its first step is committed, which takes long over slow links."""

import sys
from pathlib import Path

import numpy as np

from support.consortium import PEER_PORT
from support.own_network import run_in_own_network
from support.program import wait_until
from support.snapshots import Snapshot, write_hdf5
from support.stored_steps import pool_of, status_of

COUNT = 300_000
SLOW_LINKS = ["tc qdisc add dev lo root handle 1: htb",
              "tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000",
              "tc qdisc add dev lo parent 1:1 tbf rate 1mbit burst 8k latency 50ms",
              *(f"tc filter add dev lo parent 1: protocol ip u32 match ip {end} {PEER_PORT} 0xffff flowid 1:1"
                for end in ("sport", "dport"))]


def follow_a_file_to_its_first_commit(folder):
    chance = np.random.default_rng(1)
    particles = Snapshot.of(chance.normal(size=(COUNT, 3)), chance.normal(size=(COUNT, 3)), 1 / COUNT)
    particles.id = chance.choice(2**62, COUNT, replace=False).astype(np.uint64)
    file = write_hdf5(folder / "ic.hdf5", particles)
    with pool_of(folder, "abc") as labs:
        labs.operate("submit", "--ic", file, "--softening", 0.01, "--dt", 1e-3, "--G", 1, "--steps", 0)
        reasons = set()

        def committed():
            status = status_of(labs)
            reasons.add(status["waiting"])
            return status["step"] == 0 and status
        assert wait_until(committed, "the first commit")["waiting"] == ""
        assert any("share an ID" in reason for reason in reasons), reasons


def test_status_says_that_a_run_waits_for_its_check_of_ids(tmp_path):
    run_in_own_network(SLOW_LINKS, __file__, tmp_path)


if __name__ == "__main__":
    follow_a_file_to_its_first_commit(Path(sys.argv[1]))
