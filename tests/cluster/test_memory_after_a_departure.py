"""A run waits when a server leaves in good order and the rest lack the memory for it."""

import json
import signal

import pytest

from support.consortium import Consortium
from support.program import wait_until

NAMES = "abcd"
IC = "plummer:n=16500"
ROOM = 5000  # Particles for which each server has memory, at 260 bytes each.
MEMORY = 64_000_000 + 260 * ROOM * 4 // 3  # With what the process takes, and the quarter that is left to clients.


@pytest.mark.parametrize("for_good", [False, True])
def test_the_run_waits_until_there_is_memory_again(for_good, tmp_path):
    with Consortium(tmp_path, NAMES[:3]) as labs:
        for name in NAMES:
            labs.start(name, labs.invite(name), "--memory", MEMORY, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*NAMES)
        labs.operate("submit", "--ic", IC, "--balance", "fixed")  # Or a fast server would be at its limit from the start.
        labs.advance()
        labs.operate("remove", "d") if for_good else labs.servers["d"].signal(signal.SIGTERM)
        labs.servers["d"].wait()
        wait_until(lambda: "of memory" in (labs.status().get("waiting") or ""), "the run to wait")
        commits = json.loads(labs.request("a", f"/v1/history?from={max(1, labs.status()['step'] - 20)}").body)["commits"]
        assert max(commit["costs"]["most_particles"] for commit in commits) <= ROOM
        labs.start("e", labs.invite("e"), "--memory", MEMORY)
        labs.advance()
