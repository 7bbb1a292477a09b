"""A pool that the previous release founded is upgraded one server at a time, across a change of the servers' protocol."""

import json

import pytest

from support import program
from support.consortium import Consortium
from support.program import BINARY, ROOT, driftwell, wait_until

PREVIOUS = ROOT / "build/previous/build/bin/driftwell"
IC = "plummer:n=2000,seed=3"
NAMES = "abcde"

pytestmark = pytest.mark.skipif(not PREVIOUS.exists(), reason="tools/build-previous.sh has not built the previous release")


def test_runs_tokens_and_records_outlast_an_upgrade_in_turn(tmp_path, monkeypatch):
    monkeypatch.setattr(program, "BINARY", PREVIOUS)
    with Consortium(tmp_path, NAMES[:3]) as labs:
        for name in NAMES:
            founding = ["--found"] if name == "a" else []
            labs.launch(name, [PREVIOUS, "server", *labs.flags(name, labs.invite(name)), *founding], name)
        labs.wait_for_members(*NAMES)
        token = labs.operate("token", "ada").stdout.strip()
        labs.operate("submit", "--name", "old", "--ic", IC, "--steps", 25, "--keep-every", 10)
        wait_until(lambda: labs.status().get("step") == 25, "step 25")
        driftwell("record", "--from", labs.pool, "--out", tmp_path / "record.json")
        digests = program.evolve_digests(IC, 40)
        monkeypatch.undo()

        for name in NAMES:
            labs.servers[name].kill()
            labs.launch(name, [BINARY, *labs.servers[name].command[1:]], name)
        labs.wait_for_members(*NAMES)

        def digest_of(step):
            answer = labs.request("e", f"/v1/runs/old/steps/{step}", token=token)
            return answer.status == 200 and json.loads(answer.body)["digest"]

        labs.operate("resume", "--run", "old", "--steps", 40)
        wait_until(lambda: labs.request("e", "/v1/runs/old/steps/13/replay", b"", token).status < 300, "a replay")
        for step in 40, 0, 10, 20, 13:
            assert wait_until(lambda: digest_of(step), f"step {step}") == digests[step]
        driftwell("verify", tmp_path / "record.json")
