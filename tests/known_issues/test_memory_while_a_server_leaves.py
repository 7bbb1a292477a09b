"""A server that is leaving still counts when the pool asks whether a run fits, but it hands its particles to the others."""

import json
import signal

from support.consortium import Consortium
from support.program import wait_until

NAMES = "abcd"
ROOM = 5000  # Particles for which each server has memory, at 260 bytes each.
MEMORY = 64_000_000 + 260 * ROOM * 4 // 3  # With what the process takes, and the quarter that is left to clients.


def test_no_server_gets_more_than_it_has_memory_for_while_another_leaves(tmp_path):
    with Consortium(tmp_path, NAMES[:3]) as labs:
        for name in NAMES:
            labs.start(name, labs.invite(name), "--memory", MEMORY, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*NAMES)
        labs.operate("submit", "--ic", "plummer:n=16500")
        labs.advance()
        labs.servers["d"].signal(signal.SIGTERM)
        wait_until(lambda: "of memory" in json.dumps(labs.status()), "the run to wait", 40)
        commits = json.loads(labs.request("a", f"/v1/history?from={max(1, max(labs.seen) - 20)}").body)["commits"]
        assert max(commit["costs"]["most_particles"] for commit in commits) <= ROOM
