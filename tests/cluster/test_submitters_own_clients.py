"""The pool checks for itself what the command line checks for a submitter."""

import re
import struct
import time
from pathlib import Path

import pytest

from support.own_client import Submitter, sized, slice_of, tally
from support.program import wait_until
from support.runs import Runs

PLACES = [k << 22 for k in range(1, 5)]


@pytest.fixture
def runs(start_pool):
    return Runs(start_pool("--ic", "plummer:n=200", "--name", "first", "--steps", 2, "--stay"))


def test_the_id_of_a_deleted_run_is_not_taken_again(runs):
    ada = Submitter(runs, "ada")
    for name in "paper", "trial":
        runs.operate("submit", "--ic", "plummer:n=200", "--name", name, "--steps", 1)
        runs.wait_for(name)
    paper = ada.settings_like("paper")
    for name in "paper", "trial":  # The second deletion makes the pool forget the first.
        runs.operate("delete", name)
        time.sleep(3)
    assert ada.order(submit={"run": dict(paper, name="mine", model="plummer:n=200,seed=7")}).status == 409
    ada.run("submit", "--ic", "plummer:n=200", "--name", "mine", "--steps", 2, "--keep-every", 1)
    runs.wait_for("mine")
    ada.run("submit", "--branch", 1, "--run", "mine", "--name", "branch", "--steps", 2)
    runs.wait_for("branch")


@pytest.mark.parametrize("is_replacement", [False, True])
def test_a_run_that_comes_back_takes_no_name_from_the_operator(runs, is_replacement):
    ada = Submitter(runs, "ada")
    ada.run("submit", "--ic", "plummer:n=200", "--name", "merger", "--steps", 1)
    old = runs.wait_for("merger")["id"]
    flags = ["--ic", "plummer:n=300", "--steps", 1, "--replace", "--run", "merger"]
    if is_replacement:
        runs.operate("submit", *flags, "--name", "merger")
    else:
        ada.run("submit", *flags, "--name", "later")
    wait_until(lambda: runs.ask(old, "status").status != 200, "the replacement")
    replacement = runs.listed()["merger" if is_replacement else "later"]["id"]
    if not is_replacement:
        runs.operate("submit", "--ic", "plummer:n=300", "--name", "merger", "--steps", 1)
    time.sleep(2)
    answer = ada.order(run=str(int(old, 16)), set_state="STOPPED",
                       expected_settings={"replaced_by": str(int(replacement, 16))})
    assert answer.status == 409 and b"take that name over" in answer.body
    assert runs.get("merger", "status?current=1")["run"]["id"] != old


def announce(ada, particles):
    run = dict(ada.settings_like("first"), id="12345", name="mine")
    assert ada.order(expect_run=run["id"], expected_settings=run, particles=particles).status == 200
    return run


def test_a_slice_with_duplicate_ids_is_refused(runs):
    ada = Submitter(runs, "ada")
    run = announce(ada, 4)
    refusal = ada.signed("/v1/admin/slices", slice_of(run["id"], [1, 2, 2, 4], PLACES))
    assert refusal.status == 400 and b"duplicate particle ID 2" in refusal.body
    for server in range(len(runs.pool.servers)):
        assert ada.signed("/v1/admin/slices", slice_of(run["id"], [1, 2, 3, 4], PLACES), server).status == 200
    assert ada.order(submit={"run": dict(run, initial=tally([1, 2, 3, 4], PLACES))}).status == 200
    runs.wait_for("mine")


def test_a_slice_takes_no_memory_for_the_particles_that_it_claims(runs):
    count, chunk = 8_000_000, 8192
    ada = Submitter(runs, "ada")
    run = announce(ada, 4)
    sound = slice_of(run["id"], [1, 2, 3, 4], PLACES)
    description = sound[:8 + struct.unpack_from("<Q", sound)[0]]

    def peak_bytes():
        return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{runs.pool.servers[0].pid}/status").read_text())[1])

    before = peak_bytes()
    packed = struct.pack("<Q", count) + sized(bytes(chunk)) * -(-count // chunk)
    assert ada.signed("/v1/admin/slices", description + sized(packed)).status == 400
    assert peak_bytes() - before < 20 * count
