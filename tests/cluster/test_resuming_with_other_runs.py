"""The folder of `driftwell run` guards and resumes all of its runs, and not only the one that the command follows."""

import json
import shutil
import signal
import time

import pytest

from support import stored_steps
from support.program import driftwell, wait_until
from support.runs import Runs
from support.stored_steps import pool_of

IC = ["--ic", "plummer:n=300", "--dt", "0.001"]


def listed(folder):
    return {run["name"]: run for run in json.loads(driftwell("runs", "--pool", folder, "--json").stdout)["runs"]}


def finished_pool(start_pool, *flags):
    runs = Runs(start_pool(*IC, "--name", "first", "--steps", 30, "--stay", *flags))
    runs.wait_for("first")
    return runs


def wait_for_step(runs, name, step):
    return wait_until(lambda: (newest := runs.listed()[name]["step"] or 0) >= step and newest, f"step {step} of {name}")


def back_up(pool, copy):
    for server in pool.servers:
        server.signal(signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(pool.dir / "servers", copy)
    for server in pool.servers:
        server.signal(signal.SIGCONT)


def restore(pool, copy):
    shutil.rmtree(pool.dir / "servers")
    shutil.copytree(copy, pool.dir / "servers")


def submit_as_researcher(runs, *flags):
    out = runs.pool.dir.with_name("vera")
    runs.operate("token", "vera", "--submitter", "--out", out)
    driftwell("submit", "--pool", runs.pool.servers[0].url, *IC, *flags, env={"DRIFTWELL_KEY": f"{out}.key"})


def last_logged(path):
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return json.loads(lines[-1])["step"] if lines else -1


def test_older_folders_do_not_take_a_submitted_run_back(start_pool, tmp_path):
    runs = finished_pool(start_pool)
    runs.operate("submit", *IC, "--name", "long")
    wait_for_step(runs, "long", 20)
    back_up(runs.pool, tmp_path / "backup")
    committed = wait_for_step(runs, "long", runs.listed()["long"]["step"] + 50)
    log = runs.pool.dir / f"steps-{runs.listed()['long']['id']}.jsonl"
    wait_until(lambda: last_logged(log) >= committed, "the submitted run's log", 30)
    runs.pool.kill()
    steps = [json.loads(line)["step"] for line in log.read_text().split("\n")[:-1]]
    assert steps == list(range(len(steps)))
    restore(runs.pool, tmp_path / "backup")
    refused = driftwell("run", "--dir", runs.pool.dir, "--steps", 100_000, check=False)
    assert refused.returncode == 1 and "was committed, but" in refused.stderr


def test_older_folders_do_not_drop_a_run_that_was_submitted_since(start_pool, tmp_path):
    runs = finished_pool(start_pool)
    back_up(runs.pool, tmp_path / "backup")
    runs.operate("submit", *IC, "--name", "later", "--steps", 5)
    log = runs.pool.dir / f"steps-{runs.wait_for('later')['id']}.jsonl"
    wait_until(lambda: last_logged(log) == 5, "the later run's log", 30)
    runs.pool.kill()
    restore(runs.pool, tmp_path / "backup")
    refused = driftwell("run", "--dir", runs.pool.dir, "--steps", 35, check=False)
    assert refused.returncode == 1 and "older than a run's submission" in refused.stderr
    (runs.pool.dir / "accept-loss").touch()
    for last_step in 35, 36:
        driftwell("run", "--dir", runs.pool.dir, "--steps", last_step)


@pytest.mark.parametrize("end", ["finished", "stopped"])
def test_a_plain_resume_for_a_submitters_run_leaves_an_ended_run_alone(start_pool, end):
    runs = finished_pool(start_pool)
    if end == "stopped":
        runs.operate("resume", "--steps", 100_000)
        runs.operate("stop")
        runs.wait_for("first", "stopped")
    submit_as_researcher(runs, "--name", "other")
    step = wait_for_step(runs, "other", 10)
    runs.pool.stop()
    before = listed(runs.pool.dir)["first"]
    runs = Runs(start_pool())
    wait_for_step(runs, "other", step + 30)
    after = runs.listed()["first"]
    assert [after[key] for key in ("stage", "step", "last_step")] == [end, before["step"], before["last_step"]]


def test_a_branch_has_the_physics_of_the_run_that_it_names(start_pool):
    runs = finished_pool(start_pool, "--keep-every", 10)
    runs.operate("submit", "--branch", 30, "--name", "soft", "--softening", 0.3, "--dt", 0.002, "--steps", 40)
    runs.wait_for("soft")
    runs.operate("submit", "--branch", 20, "--run", "soft", "--name", "child", "--steps", 25)
    runs.operate("submit", "--branch", 20, "--run", "first", "--name", "twin", "--steps", 25, "--softening", 0.3,
                 "--dt", 0.002)
    assert runs.wait_for("child")["digest"] == runs.wait_for("twin")["digest"]


def test_accept_loss_lets_older_folders_go_on(start_pool, tmp_path):
    runs = finished_pool(start_pool)
    runs.pool.stop()
    shutil.copytree(runs.pool.dir / "servers", tmp_path / "backup")
    driftwell("run", "--dir", runs.pool.dir, "--steps", 40)
    restore(runs.pool, tmp_path / "backup")
    assert driftwell("run", "--dir", runs.pool.dir, "--steps", 35, check=False).returncode == 1
    (runs.pool.dir / "accept-loss").touch()
    driftwell("run", "--dir", runs.pool.dir, "--steps", 35)
    assert last_logged(runs.pool.dir / "steps.jsonl") == 35
    driftwell("run", "--dir", runs.pool.dir, "--steps", 37)


def test_run_brings_back_a_replaced_run_beside_another(start_pool):
    runs = finished_pool(start_pool)
    replaced = runs.listed()["first"]["id"]
    runs.operate("submit", *IC, "--name", "second", "--replace", "--steps", 5)
    runs.wait_for("second")
    wait_until(lambda: "first" not in runs.listed(), "the replacement")
    runs.pool.stop()
    driftwell("run", "--dir", runs.pool.dir, "--run", replaced, "--steps", 35)
    assert {name: run["step"] for name, run in listed(runs.pool.dir).items()} == {"first": 35, "second": 5}


def test_stay_starts_a_pool_that_has_only_a_submitters_run(start_pool):
    runs = finished_pool(start_pool)
    submit_as_researcher(runs, "--name", "other", "--steps", 5)
    runs.wait_for("other")
    runs.operate("delete", "first")
    runs.pool.stop()
    assert Runs(start_pool("--stay")).get("other", "status")["step"] == 5


@pytest.mark.parametrize("present", ["c", "ac"])
def test_an_export_from_too_few_sound_folders_says_that_they_may_be_behind(present, tmp_path):
    """Server c is behind, and b is lost. So is a, or its record of commits has a flipped bit."""
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", *IC, "--steps", 10, "--keep-every", 10, "--copies", 3)
        stored_steps.wait_for_step(labs, 10)
        labs.servers["c"].kill()
        labs.operate("resume", "--steps", 100)
        stored_steps.wait_for_step(labs, 100)
    for name in present:
        shutil.copytree(tmp_path / name, tmp_path / "X/servers" / name)
    export = "export", "--from", tmp_path / "X", "--out", tmp_path / "step.hdf5"
    if "a" in present:
        assert "may lack steps" not in driftwell(*export).stderr
        log = max((tmp_path / "X/servers/a/store").glob("witness.*"))
        data = bytearray(log.read_bytes())
        data[30 + 4096 * (len(data.rstrip(b"\0")) // 4096 * 2 // 3)] ^= 1
        log.write_bytes(data)
    assert "may lack steps" in driftwell(*export, check=False).stderr
