"""A pool that release 0.5 founded is upgraded one server at a time, across a change of the servers' protocol."""

import json
import shutil

import pytest

from support import program
from support.consortium import Consortium
from support.program import BINARY, ROOT, driftwell, wait_until
from support.stored_steps import get_json
from support.upgrades import kill, leave

PREVIOUS = ROOT / "build/previous/build/bin/driftwell"
IC = "plummer:n=2000,seed=3"
LIVE_IC = "plummer:n=500,seed=4"
NAMES = "abcde"

pytestmark = pytest.mark.skipif(not PREVIOUS.exists(), reason="tools/build-previous.sh has not built the previous release")


def newest_step(labs, run):
    answer = labs.request("a", f"/v1/runs/{run}/status")
    return (answer.status == 200 and json.loads(answer.body)["step"]) or 0


@pytest.mark.parametrize("stop", [kill, leave])
def test_runs_pins_tokens_and_records_outlast_an_upgrade_in_turn(stop, tmp_path, monkeypatch):
    monkeypatch.setattr(program, "BINARY", PREVIOUS)
    with Consortium(tmp_path, NAMES[:3]) as labs:
        for name in NAMES:
            founding = ["--found"] if name == "a" else []
            labs.launch(name, [PREVIOUS, "server", *labs.flags(name, labs.invite(name)), *founding], name)
        labs.wait_for_members(*NAMES)
        token = labs.operate("token", "ada").stdout.strip()
        labs.operate("submit", "--name", "old", "--ic", IC, "--steps", 25, "--keep-every", 10)
        wait_until(lambda: labs.status().get("step") == 25, "step 25")
        assert labs.request("a", "/v1/runs/old/steps/23/pin?seconds=3600", b"", token).status == 200
        revoked = labs.operate("token", "eve").stdout.strip()
        labs.operate("revoke", "token", "eve")
        driftwell("record", "--from", labs.pool, "--out", tmp_path / "record.json")
        digests = program.evolve_digests(IC, 40)
        labs.operate("submit", "--name", "live", "--ic", LIVE_IC)
        wait_until(lambda: newest_step(labs, "live") >= 10, "the second run to advance")
        assert list(tmp_path.glob("*/etcd/*"))
        monkeypatch.undo()

        for name in NAMES:
            stop(labs.servers[name])
            labs.launch(name, [BINARY, *labs.servers[name].command[1:]], name)
        labs.wait_for_members(*NAMES)

        assert not list(tmp_path.glob("*/etcd"))
        goal = wait_until(lambda: newest_step(labs, "live"), "the upgraded pool to answer") + 10
        wait_until(lambda: newest_step(labs, "live") >= goal, "the second run to go on by itself")
        with monkeypatch.context() as patch:  # The operator's own program is upgraded last.
            patch.setattr(program, "BINARY", PREVIOUS)
            labs.operate("pause", "--run", "live")
            labs.operate("token", "bob")
            live = get_json(labs, "/v1/runs/live/steps/latest")
            assert live["digest"] == program.evolve_digests(LIVE_IC, live["step"])[-1]

        holds = get_json(labs, "/v1/admin/config")["retention"]["holds"]
        assert any(hold.get("reason") == "LEASE" and int(hold.get("first", 0)) == 23 for hold in holds)
        assert labs.request("e", "/v1/runs", token=revoked).status == 401

        def digest_of(step):
            answer = labs.request("e", f"/v1/runs/old/steps/{step}", token=token)
            return answer.status == 200 and json.loads(answer.body)["digest"]

        labs.operate("resume", "--run", "old", "--steps", 40)
        wait_until(lambda: labs.request("e", "/v1/runs/old/steps/13/replay", b"", token).status < 300, "a replay")
        for step in 40, 0, 10, 20, 23, 13:
            assert wait_until(lambda: digest_of(step), f"step {step}") == digests[step]
        driftwell("verify", tmp_path / "record.json")


def test_an_old_pool_outlasts_the_orders_of_a_newer_program(tmp_path, monkeypatch):
    monkeypatch.setattr(program, "BINARY", PREVIOUS)
    with Consortium(tmp_path, "abc") as labs:
        for name in "abc":
            founding = ["--found"] if name == "a" else []
            labs.launch(name, [PREVIOUS, "server", *labs.flags(name, labs.invite(name)), *founding], name)
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--name", "first", "--ic", "plummer:n=300", "--steps", 20, "--keep-every", 10)
        wait_until(lambda: labs.status().get("step") == 20, "step 20")
        monkeypatch.undo()
        labs.operate("submit", "--name", "second", "--branch", 10, "--replace", "--softening", 0.3, "--steps", 30)
        wait_until(lambda: labs.status().get("step") == 30, "step 30")

        for name in "abc":
            labs.servers[name].kill()
            labs.launch(name, [BINARY, *labs.servers[name].command[1:]], name)
        wait_until(lambda: labs.request_succeeds("a", "/v1/steps/30/sums"), "the upgraded pool to answer")
        labs.servers["c"].kill()  # With an empty disk it checks everything anew.
        shutil.rmtree(labs.servers["c"].dir)
        labs.servers["c"].start()
        labs.operate("resume", "--steps", 40)
        wait_until(lambda: labs.request_succeeds("c", "/v1/steps/40/sums"), "c to rejoin")

        answer = labs.signed_request("a", "/v1/admin/commands", b'{"pardon_all": true, "of_a_later_version": 1}')
        assert answer.status == 400 and b"upgrade the servers first" in answer.body
