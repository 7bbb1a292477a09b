"""Servers thin their histories at different moments, and `revoke` takes none of that for a lie."""

import json

from support.program import wait_until
from support.stored_steps import pool_of, wait_for_step

RECENT_COMMITS = 4096
COMMITS_BETWEEN_THINNINGS = 512
PARTING = 5


def test_a_branch_of_a_branch_whose_first_parting_some_servers_have_thinned_out(tmp_path):
    def extend_to(step):
        labs.operate("resume", "--run", "root", "--steps", step)
        wait_until(lambda: all(read(name, "status")["step"] == step for name in "abc"), f"step {step}")

    def read(name, page):
        path = f"/v1/runs/root/{page}"
        return json.loads(wait_until(lambda: (answer := labs.request(name, path)).status == 200 and answer.body, path))

    def servers_with_the_parting():
        return [name for name in "abc" if read(name, f"history?from={PARTING}")["commits"][0]["step"] == PARTING]

    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=8", "--dt", 2e-6, "--audit-share", 0, "--name", "root",
                     "--steps", PARTING + 1)
        wait_for_step(labs, PARTING + 1)
        for parent, name, first in ("root", "child", PARTING), ("child", "grandchild", PARTING + 2):
            labs.operate("submit", "--run", parent, "--branch", first, "--name", name, "--steps", first + 2)
            wait_for_step(labs, first + 2, name)
        step = RECENT_COMMITS + COMMITS_BETWEEN_THINNINGS * 3 // 2
        extend_to(step)
        wait_until(lambda: read("a", "status")["oldest"] > PARTING, "the earliest steps to go")
        labs.servers["c"].kill()  # It counts the commits to its next thinning anew.
        labs.servers["c"].start()
        wait_until(lambda: labs.request_succeeds("c", "/v1/status"), "its return")
        while len(servers_with_the_parting()) == 3:
            assert step < 2 * RECENT_COMMITS
            extend_to(step := step + COMMITS_BETWEEN_THINNINGS // 8)
        assert servers_with_the_parting()
        done = labs.operate("revoke", "lab", "nobody")
        assert "history" not in done.stdout + done.stderr
