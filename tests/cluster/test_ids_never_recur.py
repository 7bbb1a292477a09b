"""A deleted run's snapshots stay under its ID, so no later run may have that ID, whoever submits it."""

import hashlib
import json
import time

from support.own_client import Submitter
from support.pool import ask
from support.program import wait_until
from support.runs import Runs
from support.signing import authorization

COMMANDS = "/v1/admin/commands"


def as_operator(runs, path, command=None):
    body = json.dumps(command).encode() if command else None

    def attempt():
        header = authorization(runs.pool.dir, "POST" if body else "GET", path, body or b"")
        answer = ask(runs.pool.servers[0].url + path, None, body, 60, authorization=header)
        return answer.status != 503 and answer

    return wait_until(attempt, path)


def listed_ids(runs):
    return [run["id"] for run in json.loads(as_operator(runs, "/v1/admin/config").body)["runs"]]


def delete_and_forget(runs, name, run_id):
    runs.operate("submit", "--ic", "plummer:n=20", "--name", "trial", "--steps", 1)
    runs.wait_for("trial")
    runs.operate("delete", name)
    wait_until(lambda: run_id not in listed_ids(runs), "the run to leave the list")
    runs.operate("delete", "trial")  # This order sums up the one before.


def test_an_operators_own_client_cannot_take_a_deleted_runs_id(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=20", "--name", "first", "--steps", 1, "--stay"))
    runs.operate("submit", "--ic", "plummer:n=20", "--name", "paper", "--steps", 1)
    runs.wait_for("paper")
    paper = Submitter(runs, "ada").settings_like("paper")
    delete_and_forget(runs, "paper", paper["id"])
    settings = dict(paper, name="again", model="plummer:n=30")
    serial = {"serial": str(int(time.time()) + 60)}  # Later than both deletions.
    refusal = as_operator(runs, COMMANDS, {"submit": {"run": settings}, **serial})
    assert refusal.status == 409 and b"that of a deleted run" in refusal.body, refusal
    assert as_operator(runs, COMMANDS, {"submit": {"run": dict(settings, id="7")}, **serial}).status == 200


def test_a_submitter_cannot_name_the_seed_of_an_id_that_it_has_used_without_one(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=20", "--name", "first", "--steps", 1, "--stay"))
    ada = Submitter(runs, "ada")
    run_id = str(int.from_bytes(hashlib.sha256(b"driftwell run ada 1").digest()[:8], "little"))
    submission = {"run": dict(ada.settings_like("first"), id=run_id, name="mine", model="plummer:n=20")}
    assert ada.order(submit=submission).status == 200
    runs.wait_for("mine")
    delete_and_forget(runs, "mine", run_id)
    refusal = ada.order(submit=submission, expected_settings={"id": "1"})
    assert refusal.status == 409 and b"that of a deleted run" in refusal.body, refusal
