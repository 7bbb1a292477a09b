"""`submit --replace` and `submit --branch` delete only what they say, and only once the new run has started."""

import json
import re

from support.program import wait_until
from support.stored_steps import (exported_digest, get_json, pool_of, scheduled_steps, status_of, survives_loss_of_any,
                                  wait_for_step)

IC = "merger:n=4000,seed=22"


def test_a_replacement_that_cannot_start_leaves_the_old_run_whole(tmp_path, reference):
    digests = reference(IC, 12)
    with pool_of(tmp_path, "abc", "--memory", "1GiB") as labs:
        labs.operate("submit", "--ic", IC, "--name", "old", "--steps", 12, "--keep-every", 5)
        wait_for_step(labs, 12)
        replaced = labs.operate("submit", "--ic", "merger:n=2e9", "--name", "slip", "--replace")
        wait_until(lambda: "memory" in status_of(labs)["waiting"], "the new run to wait for memory")
        for _ in "before", "after":
            assert [exported_digest(labs.pool, step) for step in (0, 5, 10, 12)] == [*digests[::5], digests[12]]
            for server in labs.servers.values():
                server.kill()
            for server in labs.servers.values():
                server.start()
            labs.wait_for_members(*"abc")
        assert "old" in replaced.stderr and "3 kept steps" in replaced.stderr, "it must say what it will delete"


def test_a_branch_inherits_the_settings_the_numbering_and_the_earlier_kept_steps(tmp_path, reference):
    digests = reference(IC, 40)
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 32, "--copies", 3, "--keep-every", 5, "--snapshot-every", 10)
        wait_for_step(labs, 32)
        labs.operate("submit", "--branch", 15, "--replace", "--name", "branch", "--steps", 38)
        status = wait_for_step(labs, 38, "branch")
        assert status["digest"] == digests[38]

        kept = list(range(0, 38, 5))
        assert scheduled_steps(labs) == kept
        assert [exported_digest(labs.pool, step) for step in kept] == [digests[step] for step in kept]
        owed = 5, 15, 35, 38
        wait_until(lambda: survives_loss_of_any(2, list(labs.servers.values()), owed), "three copies", 60)

        def snapshots():
            return {int(re.search(r"_(\d+)\.", file["name"])[1]) for file in get_json(labs, "/v1/snapshots")["files"]}

        wait_until(lambda: snapshots() >= {0, 10, 20, 30}, "the snapshots from before and after the branch", 60)


def test_a_branch_in_place_gets_the_three_copies_that_it_asks_for(tmp_path, reference):
    digests = reference(IC, 10)
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 7, "--keep-every", 5)
        wait_for_step(labs, 7)
        done = labs.operate("submit", "--branch", 5, "--replace", "--name", "branch", "--copies", 3, "--steps", 10)
        assert "through this machine" not in done.stderr
        assert wait_for_step(labs, 10, "branch")["digest"] == digests[10]
        wait_until(lambda: survives_loss_of_any(2, list(labs.servers.values()), [5, 10]), "three copies", 60)


def test_a_pinned_step_never_turns_into_another_simulation_unannounced(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--dt", 0.001, "--steps", 22, "--keep-every", 5)
        wait_for_step(labs, 22)
        pinned = labs.request("a", "/v1/steps/20/pin?seconds=3600", b"")
        assert pinned.status == 200
        labs.operate("submit", "--branch", 10, "--replace", "--name", "branch", "--dt", 0.002, "--steps", 25)
        wait_for_step(labs, 25, "branch")

        other = labs.request("a", "/v1/steps/20")
        assert json.loads(other.body)["digest"] != json.loads(pinned.body)["digest"]
        assert other.headers["Driftwell-Run"] != pinned.headers["Driftwell-Run"]
        own = f"/v1/runs/{pinned.headers['Driftwell-Run']}/steps/20"
        wait_until(lambda: labs.request("a", own).status in (404, 410), "the replaced run's step to be refused")
