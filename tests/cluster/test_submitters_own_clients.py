"""The pool checks for itself what the command line checks for a submitter."""

import hashlib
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


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_seed_gives_no_second_run_the_same_id(runs, is_replaced):
    def submit(seed, model):
        run_id = int.from_bytes(hashlib.sha256(f"driftwell run ada {seed}".encode()).digest()[:8], "little")
        run = dict(ada.settings_like("first"), id=str(run_id), name="mine", model=model)
        return ada.order(submit={"run": run}, expected_settings={"id": str(seed)}).status

    ada = Submitter(runs, "ada")
    seed = int(time.time()) << 32
    assert submit(seed, "plummer:n=200") == 200
    first = runs.wait_for("mine")["id"]
    assert runs.get("mine", "steps/2/sums")["count"] == 200
    ada.run("submit", "--ic", "plummer:n=200", "--name", "trial", "--steps", 1,
            *(["--replace", "--run", "mine"] if is_replaced else []))
    runs.wait_for("trial")
    for run in first, "trial":  # The second deletion makes the pool forget the first.
        ada.run("delete", run)
    time.sleep(3)
    assert submit(seed, "plummer:n=300") == 409
    assert submit(seed + 1, "plummer:n=300") == 200
    runs.wait_for("mine")
    assert runs.get("mine", "steps/2/sums")["count"] == 300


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


@pytest.mark.parametrize("ids", [[1, 2, 2, 3], [0, 1, 2, 0], [2**64 - 1, 1, 2, 2**64 - 1]])
def test_a_run_whose_slices_share_an_id_fails_before_its_first_commit(runs, ids):
    ada = Submitter(runs, "ada")
    run = announce(ada, 4)
    slices = slice_of(run["id"], ids[:2], PLACES[:2]), slice_of(run["id"], ids[2:], PLACES[2:], 2, b"\x1a\x01\x80")
    for server, body in enumerate(slices):  # No server has both.
        assert ada.signed("/v1/admin/slices", body, server).status == 200
    assert ada.order(submit={"run": dict(run, initial=tally(ids, PLACES))}).status == 200
    for _ in range(2):
        mine = wait_until(lambda: (now := runs.listed()["mine"])["stage"] in ("failed", "finished") and now, "its end")
        assert mine["step"] is None and "duplicate particle ID" in mine["failure"]
        ada.run("resume", "--run", "mine")


def test_the_operators_run_with_such_slices_fails_too_and_the_next_has_its_turn(runs):
    operator = Submitter(runs, "ada")
    operator.key_file = None
    run = announce(operator, 4)
    slices = slice_of(run["id"], [1, 2], PLACES[:2]), slice_of(run["id"], [2, 3], PLACES[2:], 2, b"\x1a\x01\x80")
    for body in slices:
        for server in range(3):
            assert operator.signed("/v1/admin/slices", body, server).status == 200
    assert operator.order(submit={"run": dict(run, initial=tally([1, 2, 2, 3], PLACES))}).status == 200
    runs.operate("submit", "--ic", "plummer:n=200", "--name", "next", "--steps", 1)
    runs.wait_for("next")
    mine = runs.listed()["mine"]
    assert mine["step"] is None and "duplicate particle ID 2" in mine["failure"]
    assert [runs.ask("mine", f"steps/{name}/sums").status for name in ("latest", "newest")] == [409, 409]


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
