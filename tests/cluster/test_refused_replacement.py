"""A replacement whose input is refused deletes no recoverable run, and one that comes back takes no other's name."""

import re
import signal
import subprocess

import pytest

from support.program import BINARY, driftwell, wait_until
from support.stored_steps import get_json, pool_of, wait_for_step


@pytest.mark.parametrize("start", [("--ic", "missing.hdf5"), ("--branch", 99)], ids=["file", "branch"])
def test_bad_input_deletes_nothing(start, tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        for name in "old", "new":
            labs.operate("submit", "--ic", "plummer:n=300", "--name", name, "--replace", "--steps", 3)
            wait_for_step(labs, 3, name)
        before = wait_until(lambda: get_json(labs, "/v1/runs").get("recoverable"), "the old run to be replaced")
        refused = labs.operate("submit", *start, "--replace", check=False)
        assert refused.returncode != 0 and "deleted for good" not in refused.stderr
        assert get_json(labs, "/v1/runs").get("recoverable") == before


def test_a_run_that_is_brought_back_takes_no_other_runs_name(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        for name in "old", "new":
            labs.operate("submit", "--ic", "plummer:n=300", "--name", name, "--replace", "--steps", 3)
            wait_for_step(labs, 3, name)
        replaced, = wait_until(lambda: get_json(labs, "/v1/runs").get("recoverable"), "the old run to be replaced")
        labs.operate("submit", "--ic", "plummer:n=200", "--name", "old", "--steps", 2)
        wait_for_step(labs, 2, "old")
        refused = labs.operate("resume", "--run", replaced["id"], check=False)
        assert refused.returncode != 0 and "another run is called old" in refused.stderr
        assert get_json(labs, "/v1/runs/old/status?current=1")["run"]["id"] != replaced["id"]
        labs.operate("delete", "old")
        labs.operate("resume", "--run", replaced["id"])
        assert get_json(labs, "/v1/runs/old/status?current=1")["run"]["id"] == replaced["id"]


@pytest.mark.parametrize("from_a_file", [False, True])
def test_a_replacement_gets_the_room_of_a_recoverable_run_only_if_it_is_accepted(from_a_file, tmp_path):
    def start(particles):
        file = tmp_path / f"{particles}.hdf5"
        driftwell("evolve", "--ic", f"plummer:n={particles}", "--steps", 0, "--out", file)
        return "--ic", file, "--scratch", tmp_path

    def room(*flags):
        refused = labs.operate("submit", "--ic", "plummer:n=2000000", *flags, check=False)
        return int(re.search(r"the pool has (\d+) MB", refused.stderr)[1])

    with pool_of(tmp_path, "abc", "--disk", "40MB") as labs:
        for name, particles in ("old", 80000), ("new", 300):
            labs.operate("submit", *start(particles), "--accuracy", 0.01, "--name", name, "--replace", "--steps", 1)
            wait_for_step(labs, 1, name)
        before = wait_until(lambda: get_json(labs, "/v1/runs").get("recoverable"), "the old run to be replaced")
        with_it = room("--replace")
        assert get_json(labs, "/v1/runs?current=1").get("recoverable") == before
        assert with_it > room() + 8
        particles = (with_it - 3) * 10**6 // (41 * (3 if from_a_file else 2))
        labs.operate("submit", *(start(particles) if from_a_file else ("--ic", f"plummer:n={particles}")), "--replace", "--steps", 0)
        assert not get_json(labs, "/v1/runs?current=1").get("recoverable")


def test_a_run_that_is_brought_back_during_an_upload_stays(tmp_path):
    driftwell("evolve", "--ic", "plummer:n=1e6", "--steps", 0, "--out", tmp_path / "ic.hdf5")
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    with pool_of(tmp_path, "abc") as labs:
        for name in "old", "new":
            labs.operate("submit", "--ic", "plummer:n=300", "--name", name, "--replace", "--steps", 3)
            wait_for_step(labs, 3, name)
        replaced, = wait_until(lambda: get_json(labs, "/v1/runs").get("recoverable"), "the old run to be replaced")
        with subprocess.Popen([BINARY, "submit", "--pool", labs.pool, "--ic", tmp_path / "ic.hdf5", "--steps", "0",
                               "--replace", "--run", "new", "--scratch", scratch]) as upload:
            try:
                wait_until(lambda: any(scratch.iterdir()) or upload.poll() is not None, "the upload to begin")
                upload.send_signal(signal.SIGSTOP)
                is_under_way = any(scratch.iterdir())
                if is_under_way:
                    labs.operate("resume", "--run", replaced["id"])
            finally:
                upload.send_signal(signal.SIGCONT)
        assert is_under_way and upload.returncode == 0
        assert "old" in [run["name"] for run in get_json(labs, "/v1/runs?current=1")["runs"]]
