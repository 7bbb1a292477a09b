"""Whatever one run does, the servers and the other runs go on."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.program import driftwell, wait_until
from support.stored_steps import alerts_with, get_json, pool_of, status_of


def step_of(labs, run):
    step = get_json(labs, f"/v1/runs/{run}/status")["step"]
    return -1 if step is None else step


def wait_for_more_steps(labs, run, steps=3):
    goal = step_of(labs, run) + steps
    wait_until(lambda: step_of(labs, run) >= goal, f"step {goal} of {run}")


def add_submitter(labs, name, *limits):
    """Returns a function that gives commands with its key."""
    labs.operate("token", name, "--submitter", "--out", labs.folder / name, *limits)
    environment = {"DRIFTWELL_KEY": f"{labs.folder / name}.key"}
    return lambda *words: driftwell(*words, "--pool", labs.servers["a"].url, env=environment)


def prepare_to_submit_directly(labs, *flags):
    """Returns a function that signs a submission with the physics of a small model, and with the given fields."""
    labs.operate("submit", "--name", "first", "--ic", "plummer:n=300", "--steps", 1, *flags)
    wait_until(lambda: step_of(labs, "first") == 1, "the first run")
    first = get_json(labs, "/v1/admin/config")["runs"][0]

    def submit(**fields):
        run = {key: first[key] for key in ("physics", "model", "copies", "audit_share", "labels")} | fields
        answer = labs.signed_request("a", "/v1/admin/commands", json.dumps({"submit": {"run": run}}).encode())
        assert answer.status == 200, answer
    return submit


def core_seconds(labs):
    fields = (Path(f"/proc/{server.pid}/stat").read_text().rpartition(") ")[2].split()
              for server in labs.servers.values())
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize("share", [0, 0.5])
def test_a_model_that_does_not_fit_its_grid_fails_only_its_run(tmp_path, share):
    with pool_of(tmp_path, "abc") as labs:
        submit = prepare_to_submit_directly(labs)
        labs.operate("submit", "--name", "other", "--ic", "plummer:n=1000", "--share", 0.3)
        submit(id="12345", name="heavy", model="plummer:n=300,mass=1e16", share=share)

        def failure():
            assert all(server.alive() for server in labs.servers.values())
            return get_json(labs, "/v1/runs/heavy/status")["run"].get("failure")

        assert "do not fit the run's grid" in wait_until(failure, "the run to fail")
        wait_for_more_steps(labs, "other", 20)
        labs.operate("delete", "heavy")


def test_a_side_run_that_overflows_a_servers_memory_does_not_stop_the_active_run(tmp_path):
    with pool_of(tmp_path, "abcd", "--memory", "70MB") as labs:
        labs.operate("submit", "--name", "main", "--ic", "plummer:n=62000", "--substeps", 30)
        wait_until(lambda: step_of(labs, "main") >= 1, "a step")
        labs.operate("submit", "--name", "fast", "--ic", "galaxy:n=4000,vx=2e7", "--balance", "fixed", "--share", 0.2)

        def lines_with(words):
            return [line for name in labs.servers for line in labs.log(name).read_text().splitlines() if words in line]

        wait_until(lambda: lines_with("more than it has memory for"), "a step to be given up")
        wait_for_more_steps(labs, "main")
        wait_for_more_steps(labs, "fast", 20)
        assert [line for line in lines_with("more than it has memory for") if "Epoch" in line] == []


def test_hundreds_of_waiting_runs_leave_room_for_a_restart_and_for_other_alerts(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        submit = prepare_to_submit_directly(labs, "--substeps", 100)
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda number: submit(id=str(number), name=f"r{number}", share=0.05), range(1, 281)))
        wait_until(lambda: alerts_with(labs, "more runs with a share wait"), "one alert for the rest", 30)
        assert len(status_of(labs)["alerts"]) < 40
        assert get_json(labs, "/v1/runs/r280/status")["waiting"]

        victim = labs.servers["d" if status_of(labs)["leader"] != "d" else "c"]
        victim.kill()
        victim.start()
        labs.operate("submit", "--name", "main", "--ic", "plummer:n=200")
        wait_for_more_steps(labs, "main")
        labs.wait_for_members(*"abcd")


@pytest.mark.parametrize("substeps", [20, 10_000])
def test_a_departure_does_not_wait_for_a_submitter_with_few_cores(tmp_path, substeps):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--name", "main", "--ic", "plummer:n=1000", "--substeps", 10)
        ada = add_submitter(labs, "ada", "--cores", 0.01)
        ada("submit", "--name", "slow", "--ic", "plummer:n=50000", "--dt", 0.001, "--substeps", substeps, "--copies", 3)
        wait_until(lambda: step_of(labs, "slow") >= (1 if substeps == 20 else 0), "the run to begin")
        leaver = "c" if status_of(labs)["leader"] != "c" else "b"
        driftwell("leave", "--pool", labs.pool, leaver, timeout_s=60)
        assert labs.servers[leaver].wait() == 0


def test_a_long_step_keeps_to_its_submitters_cores_and_ends_with_its_run(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        def is_at_rest():
            before = core_seconds(labs)
            time.sleep(3)
            return core_seconds(labs) - before < 0.6

        ada = add_submitter(labs, "ada", "--cores", 0.02)
        ada("submit", "--name", "long", "--ic", "plummer:n=50000", "--substeps", 10_000)
        wait_until(lambda: step_of(labs, "long") == 0, "step 0")
        wait_until(is_at_rest, "the step to be slowed down", 60)
        labs.operate("token", "ada", "--cores", 3)
        wait_until(lambda: not is_at_rest(), "the step to speed up", 60)
        labs.operate("delete", "long")
        wait_until(is_at_rest, "the step to be given up", 30)
