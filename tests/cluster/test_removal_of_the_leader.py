"""While the leader of a full pool is removed, no other server gets more particles than it has memory for."""

import json

from support.consortium import Consortium
from support.program import wait_until

ROOM = 5000
MEMORY = 64_000_000 + 260 * ROOM * 4 // 3


def test_the_next_leader_does_not_count_on_the_memory_of_the_one_that_leaves(tmp_path):
    with Consortium(tmp_path, "abc") as labs:
        for name in "abcd":
            labs.start(name, labs.invite(name), "--memory", MEMORY, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcd")
        labs.operate("submit", "--ic", "plummer:n=16500", "--keep-every", 0)
        labs.advance(5)
        leader = wait_until(lambda: labs.status().get("leader"), "a leader")
        labs.operate("remove", leader)
        labs.servers.pop(leader).kill()
        wait_until(lambda: "of memory" in labs.status().get("waiting", ""), "the run to wait for memory")
        commits = json.loads(labs.request(min(labs.servers), "/v1/history?from=1").body)["commits"]
        assert max(commit["costs"]["most_particles"] for commit in commits if "costs" in commit) <= 1.1 * ROOM
