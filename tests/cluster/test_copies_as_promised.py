"""Copies lie where the promises put them, and the pool claims no more copies or room than it has."""

import json
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.consortium import Consortium
from support.program import driftwell, wait_until
from support.runs import Runs
from support.stored_steps import exported_digest, pool_of, wait_for_step

IC = "--ic", "plummer:n=300", "--dt", 0.001


def test_a_pin_waits_for_its_third_copy(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", *IC, "--steps", 4, "--keep-every", 2, "--copies", 3)
        wait_for_step(labs, 4)
        labs.servers["c"].signal(signal.SIGSTOP)
        wait_until(lambda: labs.states().get("c") == "down", "c to be left out")
        assert labs.request("a", "/v1/steps/2/pin", b"").status == 503
        labs.servers["c"].signal(signal.SIGCONT)
        wait_until(lambda: labs.request("a", "/v1/steps/2/pin", b"").status == 200, "the pin")


def test_a_run_with_more_copies_than_machines_is_refused(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", *IC, "--steps", 0, "--copies", 3)
        wait_for_step(labs, 0)
        for source in IC, ("--branch", 0):
            done = labs.operate("submit", *source, "--steps", 1, "--copies", 4, check=False)
            assert done.returncode == 2 and "4 copies need as many machines" in done.stderr, done.stderr


def test_the_lab_with_the_small_disk_has_the_last_step(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        for name, lab, disk in ("a", "x", "2GB"), ("b", "x", "2GB"), ("c", "y", "20MB"):
            labs.start(name, labs.invite(lab), "--disk", disk, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", "plummer:n=30000", "--accuracy", 0.01, "--keep-every", 3, "--steps", 150)
        digest = wait_for_step(labs, 150)["digest"]
        for server in labs.servers.values():
            server.kill()
        (tmp_path / "only-y/servers").mkdir(parents=True)
        (tmp_path / "only-y/servers/c").symlink_to(tmp_path / "c")
        assert exported_digest(tmp_path / "only-y", 150) == digest


@pytest.mark.parametrize("labs_before", [1, 4])
def test_a_resume_in_other_labs_gives_each_lab_the_kept_steps(tmp_path, labs_before):
    run = tmp_path / "run"
    driftwell("run", "--dir", run, *IC, "--steps", 30, "--keep-every", 10, "--servers", 4, "--labs", labs_before,
              "--threads", 1)
    driftwell("run", "--dir", run, "--labs", 2, "--steps", 30, "--linger", 0, "--threads", 1)
    for server in json.loads((run / "servers.json").read_text()):
        shutil.copytree(server["dir"], tmp_path / server["lab"] / "servers" / server["name"])
    for step in 10, 20, 30:
        assert exported_digest(tmp_path / "lab-1", step) == exported_digest(tmp_path / "lab-2", step)


def test_a_resume_keeps_a_server_for_each_copy_of_every_run(start_pool):
    pool = start_pool(*IC, "--name", "first", "--servers", 4)
    Runs(pool).operate("submit", *IC, "--name", "second", "--copies", 4, "--steps", 30)
    pool.stop()
    done = driftwell("run", "--dir", pool.dir, "--run", "first", "--servers", 2, "--steps", pool.step + 100,
                     check=False)
    assert done.returncode == 2 and "4 copies of run second" in done.stderr
    assert len(list((pool.dir / "servers").iterdir())) == 4


def test_eight_uploads_at_once_all_succeed(tmp_path):
    file = tmp_path / "ic.hdf5"
    driftwell("evolve", "--ic", "plummer:n=20000", "--steps", 0, "--out", file)
    with pool_of(tmp_path, "abc") as labs, ThreadPoolExecutor(8) as threads:
        def submit(number):
            return labs.operate("submit", "--ic", file, "--name", f"run{number}", "--steps", 0, check=False)
        assert [done.stderr for done in threads.map(submit, range(8)) if done.returncode != 0] == []


def test_the_free_space_of_the_metrics_leaves_out_all_files_in_the_folder(tmp_path):
    with pool_of(tmp_path, "abc", "--disk", "400MB") as labs:
        def free_bytes():
            return float(re.search(rb"^driftwell_disk_free_bytes (\S+)", labs.request("a", "/metrics").body, re.M)[1])
        (tmp_path / "a/snapshots").mkdir(exist_ok=True)
        (tmp_path / "a/snapshots/earlier.hdf5").write_bytes(bytes(50_000_000))
        wait_until(lambda: 300e6 < free_bytes() < 350e6, "the snapshot to count", 20)
