#!/usr/bin/python3
"""Measures repair on slow links: how long it takes, how much it sends, and what it does to the leader and to the run.

Four servers in four labs compute some kept steps. Then what each can receive is limited, and one is killed.
It prints one line of JSON. It needs root, since it makes a network namespace of its own.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.consortium import Consortium
from support.program import BINARY, wait_until
from support.stored_steps import status_of, wait_for_step

NAMES = "abcd"
FIRST_GROUP_ID = 5001
UNLIMITED_MBIT = 30_000


def shell(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def start_pool(labs):
    """Sends every packet to the queue of its receiver. That is known by its address if it accepted the connection, and
    otherwise by the group ID under which it opened it."""
    shell("ip link set lo up mtu 1500 gso_max_size 16384")
    shell("nft 'add table ip repair; add chain ip repair queues { type filter hook output priority 0; }'")
    for queue, name in enumerate(NAMES, 1):
        group = FIRST_GROUP_ID + queue
        for rule in (f"ct direction original meta skgid {group} ct mark set {queue}",
                     f"ct direction original ip daddr {labs.host(name)} meta priority set 1:{queue}",
                     f"ct direction reply ct mark {queue} meta priority set 1:{queue}"):
            shell(f"nft add rule ip repair queues {rule}")
        flags = labs.flags(name, labs.invite(name)) + (["--found"] if name == NAMES[0] else [])
        labs.launch(name, [BINARY, "server", *flags], group=group)
    labs.wait_for_members(*NAMES)


def limit_what_each_receives(mbit):
    shell("tc qdisc add dev lo root handle 1: htb")  # It only sorts the packets into a queue for each server.
    for queue in range(1, len(NAMES) + 1):
        shell(f"tc class add dev lo parent 1: classid 1:{queue} htb rate {UNLIMITED_MBIT}mbit burst 4m cburst 4m quantum 60000")
        shell(f"tc qdisc add dev lo parent 1:{queue} tbf rate {mbit}mbit burst 64k latency 50ms")


def bytes_received():
    return sum(queue["bytes"] for queue in json.loads(shell("tc -s -j qdisc show dev lo")) if queue["kind"] == "tbf")


def watch_repair(labs, leader, limit_s):
    began, missing, leaders, commits = time.monotonic(), 0, {leader}, {}
    while time.monotonic() - began < limit_s:
        status = labs.status()
        leaders.add(status.get("leader"))
        commits.setdefault(status.get("step"), time.monotonic())
        short = status.get("short_of_copies", {"bytes": missing})
        missing = max(missing, short["bytes"])
        if missing > 0 and not any(short.values()):
            break
        time.sleep(0.1)
    times = [*commits.values(), time.monotonic()]
    return {"finished": times[-1] - began < limit_s, "seconds": round(times[-1] - began, 1),
            "missing_mb": round(missing / 1e6, 1), "received_mb": round(bytes_received() / 1e6, 1),
            "leader_changed": leaders != {leader}, "steps": max(filter(None, commits)) - min(filter(None, commits)),
            "longest_gap_s": round(max(later - earlier for earlier, later in zip(times, times[1:])), 1)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbit", type=int, default=UNLIMITED_MBIT, help="What each server can receive")
    parser.add_argument("--ic", default="merger:n=2e5")
    parser.add_argument("--steps", type=int, default=60, help="Every second one is kept")
    parser.add_argument("--wait", type=float, default=48, help="Seconds for the recent steps to expire")
    parser.add_argument("--beside", metavar="IC", help="Another run, which advances during the repair")
    parser.add_argument("--limit", type=float, default=240, help="Seconds after which it gives up")
    arguments = parser.parse_args()
    if "DRIFTWELL_OWN_NETWORK" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "DRIFTWELL_OWN_NETWORK": ""})

    with tempfile.TemporaryDirectory() as folder, Consortium(folder, NAMES[:3]) as labs:
        start_pool(labs)
        labs.operate("submit", "--ic", arguments.ic, "--keep-every", 2, "--steps", arguments.steps)
        wait_for_step(labs, arguments.steps)
        time.sleep(arguments.wait)
        if arguments.beside:
            labs.operate("submit", "--name", "beside", "--ic", arguments.beside)
            wait_until(lambda: (status := status_of(labs))["run"]["name"] == "beside" and status["step"], "its start")
        wait_until(lambda: not any(status_of(labs)["short_of_copies"].values()), "all copies")
        leader = status_of(labs)["leader"]
        limit_what_each_receives(arguments.mbit)
        labs.servers.pop(max(set(NAMES) - {leader})).kill()
        result = {"mbit": arguments.mbit, **watch_repair(labs, leader, arguments.limit)}
        if arguments.beside:
            step = status_of(labs)["step"]
            time.sleep(10)
            result["steps_in_10_s_afterwards"] = status_of(labs)["step"] - step
        print(json.dumps(result))


if __name__ == "__main__":
    main()
