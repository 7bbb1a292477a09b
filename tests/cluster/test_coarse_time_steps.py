"""A pool pauses a run whose default time step is too coarse, and marks for good any run that was inaccurate."""

import json
import re

import numpy as np

from support.program import json_lines, wait_until
from support.snapshots import write_hdf5
from support.stored_steps import alerts_with, get_json, pool_of, status_of, wait_for_step
from support.workloads import PLUNGE, PLUNGE_STEPS, tracers_in_an_even_shell


def until_the_pause(driftwell):
    """The default time step, and the lines of `evolve` up to the first step for which it is too coarse."""
    done = driftwell("evolve", "--ic", *PLUNGE, "--steps", PLUNGE_STEPS, "--out", "/dev/null", "--json", check=False)
    lines = json_lines(done.stdout)
    return lines[1]["time"], lines


def warnings_of(labs, run):
    return " ".join(get_json(labs, f"/v1/runs/{run}/record").get("accuracy_warnings", []))


def test_a_default_step_pauses_the_run_and_both_ways_to_go_on_work(tmp_path, driftwell, reference):
    dt, lines = until_the_pause(driftwell)
    coarse = lines[-1]["step"]
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", *PLUNGE, "--name", "plunge", "--steps", PLUNGE_STEPS)
        [alert] = wait_until(lambda: alerts_with(labs, "is paused"), "the pause", 60)
        leader = labs.servers[wait_until(lambda: status_of(labs)["leader"], "a leader")]
        leader.kill()
        leader.start()
        labs.wait_for_members(*"abc")
        status = status_of(labs)
        assert status["run"]["state"] == "paused" and coarse <= status["step"] <= coarse + 4
        assert alert in status["alerts"] and f"at step {coarse} " in alert

        branch, resume = (command.split() for command in re.findall(r"`driftwell (.*?)`", alert))
        labs.operate(*branch, "--name", "finer", "--steps", coarse)
        wait_for_step(labs, coarse, "finer")
        assert dict(get_json(labs, "/v1/runs/finer/record")["digests"])[coarse - 1] == lines[-2]["digest"]
        assert not warnings_of(labs, "finer")

        labs.operate(*resume)
        wait_until(lambda: get_json(labs, "/v1/runs/plunge/status")["step"] == PLUNGE_STEPS, "the last step")
        digests = [digest for _, digest in get_json(labs, "/v1/runs/plunge/record")["digests"]]
        assert digests[-1] == reference(PLUNGE[0], PLUNGE_STEPS, *PLUNGE[1:], "--dt", dt)[-1]
        assert f"at step {coarse}," in warnings_of(labs, "plunge") and not alerts_with(labs, "is paused")


def test_a_chosen_step_is_marked_although_later_steps_look_sound(tmp_path, driftwell):
    dt, lines = until_the_pause(driftwell)
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", *PLUNGE, "--dt", dt, "--name", "chosen", "--steps", PLUNGE_STEPS)
        status = wait_for_step(labs, PLUNGE_STEPS)
        assert dt < 4 * status["advised_dt"]
        [alert] = status["alerts"]
        assert f"too coarse for the accelerations at step {lines[-1]['step']}," in alert
        done = driftwell("record", "--from", labs.pool, "--out", tmp_path / "record.json")
        assert "too coarse" in done.stderr and warnings_of(labs, "chosen") in alert
        driftwell("verify", tmp_path / "record.json", "--threads", 1)

        labs.operate("submit", "--branch", PLUNGE_STEPS, "--name", "later", "--steps", PLUNGE_STEPS + 1)
        wait_for_step(labs, PLUNGE_STEPS + 1, "later")
        labs.operate("delete", "chosen")
        assert "too coarse" in warnings_of(labs, "later")

        labs.operate("submit", "--ic", "merger:n=500", "--softening", 0.001, "--name", "benchmark", "--steps", 20)
        wait_for_step(labs, 20, "benchmark")
        assert "too coarse" in warnings_of(labs, "benchmark")


def test_run_ends_at_the_pause_and_goes_on_when_it_is_resumed(start_pool, driftwell):
    pool = start_pool("--ic", *PLUNGE, "--steps", PLUNGE_STEPS)
    assert pool.wait() == 1 and pool.step < PLUNGE_STEPS
    assert f"driftwell run --dir {pool.dir} --stay" in pool.log.read_text()
    resumed = start_pool("--steps", PLUNGE_STEPS)
    assert resumed.wait() == 0 and resumed.step == PLUNGE_STEPS
    [alert] = json.loads(driftwell("status", "--from", pool.dir, "--json").stdout)["alerts"]
    assert "too coarse" in alert


def test_the_mark_of_pulls_that_cancel_outlasts_them(start_pool, driftwell, tmp_path):
    workload = tracers_in_an_even_shell(np.random.default_rng(5), 2000)
    snapshot = workload.snapshot
    snapshot.mass *= 1 + 1e-5 * np.random.default_rng(1).random(len(snapshot))
    snapshot.velocity[:] = np.random.default_rng(2).normal(0, 300, snapshot.velocity.shape)
    workload.dt = 0.003
    snapshot.position -= snapshot.velocity * workload.dt / 2  # The shell is even only in the middle of the first step.
    pool = start_pool("--ic", write_hdf5(tmp_path / "shell.hdf5", snapshot), *workload.flags(), "--accuracy", 1e-5,
                      "--steps", 3, "--physics-version", 9)  # Later versions get these forces right.
    assert pool.wait() == 0
    assert pool.lines[-1].get("coarse_kicks", 0) <= len(snapshot) / 1000 < pool.lines[1]["coarse_kicks"]
    assert "From step 1 on, the forces" in driftwell("record", "--from", pool.dir).stderr
    assert "From step 1 on, the forces" in driftwell("status", "--from", pool.dir).stdout
