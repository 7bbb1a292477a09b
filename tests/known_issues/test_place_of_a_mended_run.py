"""Ending a run's false commits should change nothing else."""

import time

from support.hostile import HONEST, HOSTILE, IC
from support.hostile_leader import hostile_leader
from support.program import wait_until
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
            leader.config.retention.ClearField("holds")
            leader.run.suspended_at = step + 501
            leader.commit([leader.false_commit(step + 500)])
        labs.operate("revoke", "lab", HOSTILE)
        wait_until(lambda: get_json(labs, "/v1/runs/old/status")["step"] == step, "the true steps", 30)
        assert status_of(labs)["run"]["name"] == "main"
