"""`revoke` ends a run's false commits and changes nothing else, and it never sets back a run whose commits are true."""

import os
import time

from support.hostile import HONEST, HOSTILE, IC, drop_holds, pool_with_hostile_lab
from support.hostile_leader import hostile_leader
from support.program import FAULTY_BINARY, evolve_digests, wait_until
from support.stored_steps import get_json, pool_of, status_of, wait_for_step


def test_a_mended_run_keeps_its_place(tmp_path):
    with pool_of(tmp_path, HONEST + HOSTILE) as labs:
        labs.servers.pop(HOSTILE).kill()
        labs.operate("submit", "--ic", IC, "--name", "old")
        labs.advance()
        labs.operate("pause")
        labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 1)
        wait_for_step(labs, 1, "main")
        step = get_json(labs, "/v1/runs/old/status")["step"]
        with hostile_leader(labs) as leader:
            time.sleep(1)
            drop_holds(leader.config)
            leader.run.suspended_at = step + 501
            leader.commit([leader.false_commit(step + 500)])
        labs.operate("revoke", "lab", HOSTILE)
        wait_until(lambda: get_json(labs, "/v1/runs/old/status")["step"] == step, "the true steps", 30)
        assert status_of(labs)["run"]["name"] == "main"
        assert [run["name"] for run in get_json(labs, "/v1/runs")["runs"]] == ["old", "main"]

        # A branch inherits its parent's settings, but not its place.
        labs.operate("submit", "--run", "old", "--branch", step, "--name", "later", "--steps", step + 1)
        wait_for_step(labs, step + 1, "later")
        assert status_of(labs)["run"]["name"] == "later"


def test_snapshots_that_are_due_of_false_steps_do_not_keep_a_run_from_being_mended(tmp_path):
    def snapshots():
        return {file["name"].split(".")[0] for file in get_json(labs, "/v1/runs/main/snapshots")["files"]}

    with pool_of(tmp_path, HONEST + HOSTILE) as labs:
        labs.servers.pop(HOSTILE).kill()
        labs.operate("submit", "--ic", IC, "--name", "main", "--snapshot-every", 50)
        labs.advance(53)
        labs.operate("pause")
        with hostile_leader(labs) as leader:
            time.sleep(1)
            step, false = leader.end - 1, (leader.end // 50 + 10) * 50
            leader.commit([leader.false_commit(false)], history_end=false + 1)
        assert "It goes on from step" in labs.operate("revoke", "lab", HOSTILE).stdout
        wait_until(lambda: get_json(labs, "/v1/runs/main/status")["step"] == step, "the true steps", 30)
        wait_until(lambda: len(snapshots()) == step // 50 + 1, "the snapshots of the true steps")


def test_true_steps_outlast_so_many_false_commits_that_the_history_is_thinned(tmp_path):
    with pool_of(tmp_path, HONEST + HOSTILE) as labs:
        labs.servers.pop(HOSTILE).kill()
        labs.operate("submit", "--ic", IC, "--name", "main", "--keep-every", 1000)
        labs.advance(53)
        labs.operate("pause")
        labs.operate("submit", "--ic", IC, "--name", "main", "--steps", 0, "--replace")  # It leaves the name alone.
        wait_until(lambda: [run["step"] for run in get_json(labs, "/v1/runs")["runs"]][1] == 0, "the replacement")
        step = get_json(labs, "/v1/runs/main/status")["step"]
        false = range(step + 7000, step + 8100)
        with hostile_leader(labs) as leader:
            time.sleep(1.5)
            drop_holds(leader.config)
            if leader.run.HasField("suspended_at"):
                leader.run.suspended_at = false.stop
            leader.commit([leader.false_commit(each) for each in false], history_end=false.stop)
            time.sleep(8)
        labs.operate("revoke", "lab", HOSTILE)
        wait_until(lambda: get_json(labs, "/v1/runs/main/status")["step"] == step, "the true steps", 60)


def test_a_false_commit_of_the_next_step_ends_with_the_revocation(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        labs.operate("pause")
        with hostile_leader(labs) as leader:
            leader.commit([leader.false_commit(leader.end)], history_end=leader.end + 1)
        labs.operate("revoke", "lab", HOSTILE)
        status = wait_until(lambda: (now := status_of(labs))["step"] == leader.end - 1 and now, "the last true step")
        assert status["digest"] == evolve_digests(IC, leader.end - 1)[-1]


def test_a_true_run_is_not_set_back_when_faulty_servers_recompute_its_lost_steps(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 5, "--audit-share", 0)
        before = wait_for_step(labs, 5)
        for server in labs.servers.values():
            server.kill()
        for server in labs.servers.values():
            for file in (server.dir / "store").glob("slices.*"):
                file.unlink()
            server.command[0] = str(FAULTY_BINARY)
            server.start(env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})
        labs.wait_for_members(*"abc")
        # The command asks to be repeated if the pool is still recomputing.
        wait_until(lambda: "are true" in labs.operate("revoke", "server", "ghost").stdout, "the verdict", 120)
        after = status_of(labs)
        assert (after["run"]["id"], after["step"], after["digest"]) == (before["run"]["id"], 5, before["digest"])
