"""After the loss of many servers, the disks cannot hold a shown step beside a run that nearly filled them."""

import re

from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import pool_of, status_of


def test_a_shown_step_comes_back_after_two_servers_of_five_are_lost(tmp_path):
    with pool_of(tmp_path, "abcde", "--disk", "25MB") as labs:
        refused = labs.operate("submit", "--ic", "merger:n=900000", "--steps", 1900, check=False)
        needed, room = map(int, re.search(r"at least (\d+) MB of disk space, and the pool has (\d+) MB", refused.stderr).groups())
        labs.operate("submit", "--ic", f"merger:n={9000 * 97 * room // needed}", "--accuracy", 0.01, "--steps", 1900)
        for name in "de":
            labs.advance(3)
            labs.servers.pop(name).kill()
            labs.operate("remove", name, "--force")
        labs.advance(3)
        step = status_of(labs)["step"]
        wait_until(lambda: status_of(labs)["oldest"] > step, "the step to leave the disks", 30)
        with known_issue("owed-step-never-comes-back", always=False):
            assert b"no room to recompute" not in labs.request("a", f"/v1/steps/{step}").body
