"""What stays on disk has a rank. Readers and their pins never stall the run, and never cost it a kept step."""

import concurrent.futures
import contextlib
import json
import os
import re
import signal
import threading
import time

import pytest

from support.consortium import Consortium
from support.program import BINARY, driftwell, wait_until
from support.stored_steps import exported_digest, get_json, pool_of, scheduled_steps, status_of, wait_for_step

MEGABYTE = 10**6


@contextlib.contextmanager
def repeating(*actions, pause_s=0.1):
    """Calls each of the functions again and again, in a thread of its own."""
    stopping = threading.Event()

    def repeat(action):
        while not stopping.wait(pause_s):
            action()

    with concurrent.futures.ThreadPoolExecutor(len(actions)) as threads:
        results = [threads.submit(repeat, action) for action in actions]
        try:
            yield
        finally:
            stopping.set()
        for result in results:
            result.result()


def new_token(labs, name):
    return labs.operate("token", name).stdout.strip()


@pytest.mark.parametrize("path, body", [("newest/pin?seconds=3600", b""), ("newest/sums", None), ("latest/sums", None)])
def test_a_greedy_token_neither_stalls_the_run_nor_costs_it_a_kept_step(tmp_path, reference, path, body):
    ic, steps = "plummer:n=60000,seed=3", 900
    with pool_of(tmp_path, "abcd", "--disk", 100 * MEGABYTE) as labs:
        greedy, modest = new_token(labs, "greedy"), new_token(labs, "modest")
        submitted = labs.operate("submit", "--ic", ic, "--accuracy", 0.01, "--steps", steps, "--keep-every", 10)
        fit = int(re.search(r"room for (\d+) kept steps", submitted.stderr)[1])
        labs.advance(30)
        granted, answers_to_the_modest = set(), []

        def be_greedy():
            answer = labs.request("b", f"/v1/steps/{path}", body, greedy)
            assert answer.status in (200, 429, 503), answer.body
            if answer.status == 200:
                granted.add(int(answer.headers["Driftwell-Step"]))

        def be_modest():
            answers_to_the_modest.append(labs.request("c", "/v1/steps/latest", token=modest))

        with repeating(be_greedy, be_modest):
            wait_for_step(labs, steps)

        # This bound is not about speed. A pool that waits for steps to expire stands still for tens of seconds.
        assert max(commit["interval_s"] for commit in get_json(labs, "/v1/history")["commits"][2:]) < 10
        assert len(scheduled_steps(labs)) >= fit - 1
        assert [answer.body for answer in answers_to_the_modest if answer.status not in (200, 503)] == []
        assert granted
        if body is not None:
            digests = reference(ic, steps, "--accuracy", 0.01)
            assert {step: exported_digest(labs.pool, step) for step in granted} == {s: digests[s] for s in granted}


def test_replayed_steps_get_only_the_room_for_pins(tmp_path):
    """The 32 replayed steps that one token may hold would take half of these disks."""
    with pool_of(tmp_path, "abcd", "--disk", 70 * MEGABYTE) as labs:
        labs.operate("submit", "--ic", "plummer:n=60000,seed=3", "--accuracy", 0.01, "--keep-every", 40)
        labs.advance(40)
        wait_until(lambda: labs.request("a", "/v1/steps/32/replay").status == 410, "the early steps to be deleted")

        def is_granted(path):
            answer = wait_until(lambda: (now := labs.request("a", path, b"")).status != 503 and now, path)
            assert answer.status in (200, 202, 429), answer.body
            return answer.status != 429

        replayed = 0
        while replayed < 32 and is_granted(f"/v1/steps/{replayed + 1}/replay?seconds=3600"):
            replayed += 1
            get_json(labs, f"/v1/steps/{replayed}")
        assert 1 <= replayed < 12
        labs.advance(100)
        assert not any("full" in alert for alert in status_of(labs)["alerts"])


@pytest.mark.parametrize("from_file", [False, True])
def test_a_run_that_cannot_fit_is_refused(tmp_path, from_file):
    ic = "plummer:n=500000"
    if from_file:
        driftwell("evolve", "--ic", ic, "--steps", 0, "--out", ic := tmp_path / "large.hdf5")
    with pool_of(tmp_path, "abc", "--disk", 50 * MEGABYTE) as labs:
        refused = labs.operate("submit", "--ic", ic, "--name", "large", check=False)
        assert refused.returncode != 0 and "MB of disk space" in refused.stderr
        labs.operate("submit", "--ic", "plummer:n=1000", "--name", "small", "--steps", 3)
        status = wait_for_step(labs, 3, "small")
        assert max(server["disk_used_bytes"] for server in status["servers"]) < 5 * MEGABYTE


needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")


@contextlib.contextmanager
def pool_on_own_disks(folder):
    """Three servers, each with a file system that goes with it."""
    with Consortium(folder, list("abc")) as labs:
        for name in "abc":
            (folder / name).mkdir()
            own_disk = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o size=600m disk {folder / name} && exec "$@"', "-"]
            labs.launch(name, [*own_disk, BINARY, "server", *labs.flags(name, labs.invite(name)),
                               *(["--found"] if name == "a" else [])])
        labs.wait_for_members(*"abc")
        yield labs


def other_programs_files(labs):
    return [f"/proc/{server.pid}/root{server.dir}/other" for server in labs.servers.values()]


def fill_disks(labs):
    for path in other_programs_files(labs):
        with contextlib.suppress(OSError), open(path, "ab", 0) as file:
            while file.write(bytes(MEGABYTE)):
                pass


def free_disks(labs):
    for path in other_programs_files(labs):
        os.remove(path)


@needs_root
def test_another_programs_files_cost_a_finished_run_no_kept_step(tmp_path):
    with pool_on_own_disks(tmp_path) as labs:
        labs.operate("submit", "--ic", "plummer:n=400000", "--accuracy", 0.01, "--steps", 20, "--keep-every", 2)
        wait_for_step(labs, 20)
        fill_disks(labs)
        wait_until(lambda: any("full" in alert for alert in status_of(labs)["alerts"]), "an alert", 60)
        time.sleep(100)  # A run that wants steps gives up some kept ones after 90 s.
        free_disks(labs)
        assert scheduled_steps(labs) == list(range(0, 21, 2))


@needs_root
def test_a_run_can_be_deleted_on_full_file_systems(tmp_path):
    with pool_on_own_disks(tmp_path) as labs:
        labs.operate("submit", "--ic", "plummer:n=2000", "--name", "old")
        labs.advance()
        for server in labs.servers.values():
            server.signal(signal.SIGSTOP)
        fill_disks(labs)
        with repeating(lambda: fill_disks(labs), pause_s=0.02):
            for server in labs.servers.values():
                server.signal(signal.SIGCONT)
            labs.operate("delete", "old")


@needs_root
def test_commands_work_while_another_program_takes_every_free_byte(tmp_path):
    with pool_on_own_disks(tmp_path) as labs:
        labs.operate("submit", "--ic", "plummer:n=2000")
        labs.advance()

        def has_state(state):
            answer = labs.request("a", "/v1/status")
            return answer.status == 200 and json.loads(answer.body)["run"]["state"] == state

        with repeating(lambda: fill_disks(labs), pause_s=0.02):
            wait_until(lambda: any("full" in alert for alert in status_of(labs)["alerts"]), "an alert", 60)
            for command, state in [("pause", "paused"), ("resume", "running"), ("pause", "paused")]:
                time.sleep(2)
                labs.operate(command)
                wait_until(lambda: has_state(state), f"the run to be {state}", 30)

        free_disks(labs)
        labs.operate("resume")
        labs.advance()
