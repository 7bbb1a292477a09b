"""An upgraded server gives its own release's answers, while the others still run 0.6."""

import json

from support import program
from support.consortium import Consortium
from support.program import BINARY, wait_until
from support.snapshot_copies import OLD, needs_0_6, start_again
from support.stored_steps import wait_for_step

MODEL = "encounter:n=3000,2.mass_factor=1,2.separation=60,2.pericentre=10"


def masses_from(labs, name):
    def answer(query):
        def attempt():
            got = labs.request(name, f"/v1/steps/1/{query}")
            return got.status == 200 and json.loads(got.body)
        return wait_until(attempt, f"{query} from {name}")

    return answer("bound?galaxy=2")["mass"], answer("groups")["masses"]


@needs_0_6
def test_no_server_of_0_6_has_a_part_in_an_upgraded_servers_analysis(tmp_path, monkeypatch):
    monkeypatch.setattr(program, "BINARY", OLD)
    with Consortium(tmp_path, "abc") as labs:
        for name in "abc":
            founding = ["--found"] if name == "a" else []
            labs.launch(name, [OLD, "server", *labs.flags(name, labs.invite(name)), *founding], name)
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", MODEL, "--substeps", 200, "--steps", 1, "--name", "pair", "--copies", 3)
        wait_for_step(labs, 1, "pair")
        monkeypatch.setattr(program, "BINARY", BINARY)
        start_again(labs, "c", BINARY)
        old, during = masses_from(labs, "a"), masses_from(labs, "c")
        for name in "abc":
            start_again(labs, name, BINARY)
        assert during == masses_from(labs, "a")
        assert old[0] != during[0], "the releases must disagree about this step"
