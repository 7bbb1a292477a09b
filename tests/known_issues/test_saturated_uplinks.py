"""Five servers, each behind an uplink of 10 Mbit/s that its share of the particles fills for seconds."""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.known_issue import known_issue

NAMES = "abcde"
FIRST_GROUP = 5001


def count_false_silences(folder):
    """Runs in a network of its own. Each server's packets are told apart by its group."""
    from support.consortium import Consortium
    from support.program import BINARY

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
        labs.operate("submit", "--ic", "plummer:n=400000,seed=1")
        time.sleep(20)
        labs.servers["e"].kill()  # The others then fill their uplinks with its slices.
        time.sleep(30)
        return sum(re.search(r" (ends|goes on without .*): (. hears nothing from [a-d]|.*links that stall)", line) is not None
                   for name in NAMES for line in labs.log(name).read_text().splitlines())


def test_full_uplinks_get_no_sound_server_blamed(tmp_path):
    probe = "unshare --net sh -c 'nft list ruleset && tc qdisc add dev lo root handle 1: htb'"
    if subprocess.run(probe, shell=True, capture_output=True).returncode != 0:
        pytest.skip("shaping traffic needs root, nftables and tc")
    tests = str(Path(__file__).resolve().parents[1])
    subprocess.run(["unshare", "--net", sys.executable, __file__, tmp_path], env={**os.environ, "PYTHONPATH": tests}, check=True)
    with known_issue("full-uplinks-look-like-silence", always=False):
        assert (tmp_path / "ended").read_text() == "0", "epochs ended because of a sound server"


if __name__ == "__main__":
    Path(sys.argv[1], "ended").write_text(str(count_false_silences(Path(sys.argv[1]))))
