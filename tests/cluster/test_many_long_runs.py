"""The histories of many long runs stay within one budget, and no digest or kept step goes with their commits."""

import json
import os
import shutil

import pytest

from support.program import evolve_digests, wait_until
from support.stored_steps import get_json, pool_of

RUNS, STEPS = 16, 3000
IC = "plummer:n=10"


def commits_of(labs, server, run):
    def attempt():
        answer = labs.request(server, f"/v1/runs/{run}/history")
        return answer.status == 200 and json.loads(answer.body)["commits"]
    return {commit["step"]: commit["digest"] for commit in wait_until(attempt, "a history")}


@pytest.mark.timeout(1800)
@pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"), reason="it needs DRIFTWELL_LONG_TESTS=1")
def test_abridged_histories_outlast_every_disk_with_all_of_their_digests(tmp_path):
    with pool_of(tmp_path, "abc", "--memory", "256MB") as labs:
        for number in range(RUNS):
            labs.operate("submit", "--ic", IC, "--dt", 2e-5, "--name", f"r{number}", "--steps", STEPS, "--share", 0.1,
                         "--keep-every", 777, "--audit-share", 0)
        wait_until(lambda: all(run["stage"] == "finished" for run in get_json(labs, "/v1/runs")["runs"]),
                   "the runs", 900)
        # A server abridges within a minute, and shows that with the next append, which an idle pool has each minute.
        for name in "abc":
            wait_until(lambda: len(commits_of(labs, name, "r0")) < 0.6 * STEPS, f"{name} to abridge the history", 130)

        # Every server that has seen those commits is replaced.
        for old, new in zip("abc", "def"):
            labs.start(new, labs.invite(new))
            labs.wait_for_members(*labs.servers)
            labs.operate("remove", old)
            labs.servers.pop(old).kill()
            shutil.rmtree(tmp_path / old)
        digests = evolve_digests(IC, STEPS, "--dt", 2e-5)
        commits = commits_of(labs, "f", "r0")
        assert len(commits) < 0.6 * STEPS and all(digests[step] == digest for step, digest in commits.items())
        assert get_json(labs, "/v1/runs/r0/steps/777")["digest"] == digests[777]
        for number in range(RUNS):
            record = get_json(labs, f"/v1/runs/r{number}/record")
            assert record["digests"] == [[step, digests[step]] for step in range(STEPS + 1)]
