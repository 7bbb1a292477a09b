"""Commands that are given a folder act on the pool that the operator means, and leave the folder fit for use."""

import fcntl
import json
import os
import shutil
import signal
import subprocess

import pytest

from support.consortium import Consortium
from support.pool import Pool
from support.program import BINARY, driftwell, json_lines
from support.runs import Runs

FLAGS = "--ic", "plummer:n=300,seed=1", "--name", "old", "--steps", 4, "--stay"


def test_resuming_the_old_run_withdraws_its_replacement(tmp_path):
    folder = tmp_path / "run"
    with Pool(folder, *FLAGS) as pool:
        runs = Runs(pool)
        runs.wait_for("old")
        runs.operate("submit", "--replace", "--name", "new", "--ic", "plummer:n=300,seed=2", "--steps", 0)
        runs.wait_for("new")
        pool.stop()
    driftwell("run", "--dir", folder, "--run", "old", "--steps", 8, "--threads", 1)
    driftwell("run", "--dir", folder, "--run", "new", "--steps", 10, "--threads", 1)
    listed = json.loads(driftwell("runs", "--pool", folder, "--json").stdout)["runs"]
    assert {run["name"]: run["step"] for run in listed} == {"old": 8, "new": 10}


@pytest.mark.parametrize("revoked", [("server", "server-2"), ("lab", "lab-1")])
def test_a_folder_resumes_after_a_revocation(tmp_path, revoked):
    with Pool(tmp_path / "run", *FLAGS, "--servers", 4, "--labs", 4) as pool:
        runs = Runs(pool)
        runs.wait_for("old")
        runs.operate("revoke", *revoked)
        pool.stop()
    assert json_lines(driftwell("run", "--dir", pool.dir, "--steps", 8, "--threads", 1, "--json").stdout)[-1]["step"] == 8


def test_a_command_for_a_copy_leaves_the_original_alone(start_pool, tmp_path):
    pool = start_pool(*FLAGS)
    runs = Runs(pool)
    runs.wait_for("old")
    for server in pool.servers:
        server.signal(signal.SIGSTOP)
    shutil.copytree(pool.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("spare-room"))
    for server in pool.servers:
        server.signal(signal.SIGCONT)
    assert driftwell("delete", "old", "--pool", tmp_path / "copy", check=False).returncode == 2
    lock = os.open(tmp_path / "copy", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)  # As `driftwell run` does, long before it gives the copy addresses of its own.
    assert driftwell("delete", "old", "--pool", tmp_path / "copy", check=False).returncode == 2
    os.close(lock)
    assert "old" in runs.listed()


def test_all_seeds_are_removed_at_once(tmp_path):
    with Consortium(tmp_path, "ab") as labs:
        for name in "abcde":
            labs.start(name, labs.invite(name), *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcde")
        commands = [subprocess.Popen([BINARY, "remove", "--pool", labs.pool, name]) for name in "ab"]
        assert [command.wait() for command in commands] == [0, 0]
        seeds = {seed["name"] for seed in json.loads((labs.pool / "pool.json").read_text())["seeds"]}
        assert len(seeds) == 2 and seeds <= set("cde")
        labs.operate("runs")


def test_a_resume_on_fewer_servers_keeps_digests_that_only_the_others_had(tmp_path):
    """Digests leave the metadata log only after thousands of steps. So the test looks at the files, and has the servers
    fail to start, or they would fill them in from that log."""
    folder = tmp_path / "run"
    driftwell("run", "--dir", folder, "--ic", "plummer:n=100", "--steps", 5, "--threads", 1, "--linger", 3)
    (kept,) = folder.glob("servers/server-3/digests/run-*")
    digests = kept.read_bytes()
    for name in "server-1", "server-2":
        shutil.rmtree(folder / "servers" / name / "digests")
    shutil.rmtree(folder / "logs")
    (folder / "logs").touch()
    assert driftwell("run", "--dir", folder, "--servers", 2, "--steps", 5, check=False).returncode != 0
    assert not kept.exists()
    assert [path.read_bytes() for path in folder.glob("servers/*/digests/run-*")] == [digests] * 2
