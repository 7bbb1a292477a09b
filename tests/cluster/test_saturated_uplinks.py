"""Five servers, each behind an uplink of 10 Mbit/s that its share of the particles fills for seconds.

A sound server can still be taken for silent now and then, which tests/known_issues/shared_uplink_test.cpp shows."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

IC = "plummer:n=400000,seed=1"
NAMES = "abcde"
FIRST_GROUP = 5001


def advance_through_a_loss(folder):
    """Runs in a network of its own. Each server's packets are told apart by its group."""
    from support.consortium import Consortium
    from support.program import BINARY, evolve_digests

    commands = ["ip link set lo up mtu 1500", "tc qdisc add dev lo root handle 1: htb", "nft add table inet uplinks",
                "nft 'add chain inet uplinks out { type filter hook output priority 0; }'"]
    for number in range(1, len(NAMES) + 1):
        commands += [f"tc class add dev lo parent 1: classid 1:{number} htb rate 10gbit quantum 60000",
                     f"tc qdisc add dev lo parent 1:{number} tbf rate 10mbit burst 128k latency 50ms",
                     f"nft add rule inet uplinks out meta skgid {FIRST_GROUP + number} meta priority set 1:{number}"]
    subprocess.run(" && ".join(commands), shell=True, check=True)
    with Consortium(folder, list(NAMES[:3])) as labs:
        for number, name in enumerate(NAMES, 1):
            command = [BINARY, "server", *labs.flags(name, labs.invite(name)), *(["--found"] if name == "a" else [])]
            labs.launch(name, command, name, group=FIRST_GROUP + number)
        labs.wait_for_members(*NAMES)
        labs.operate("submit", "--ic", IC)
        labs.advance(3)
        labs.servers["e"].kill()  # The others then fill their uplinks with its slices.
        labs.advance(6)
        labs.assert_digests(lambda steps: evolve_digests(IC, steps))


def test_the_run_goes_on_behind_full_uplinks(tmp_path):
    probe = "unshare --net sh -c 'nft list ruleset && tc qdisc add dev lo root handle 1: htb'"
    if subprocess.run(probe, shell=True, capture_output=True).returncode != 0:
        pytest.skip("shaping traffic needs root, nftables and tc")
    tests = str(Path(__file__).resolve().parents[1])
    subprocess.run(["unshare", "--net", sys.executable, __file__, tmp_path], env={**os.environ, "PYTHONPATH": tests},
                   check=True)


if __name__ == "__main__":
    advance_through_a_loss(Path(sys.argv[1]))
