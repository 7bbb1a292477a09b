"""An upgraded server never gives the answers of an older release, neither during the upgrade nor after it."""

import json

from support.program import wait_until
from support.stored_steps import pool_of, wait_for_step
from support.upgrades import needs_old_releases, old_pool, replace_program, upgrade

MODEL = "encounter:n=3000,2.mass_factor=1,2.separation=60,2.pericentre=10"


def masses_from(labs, name):
    def answer(query):
        def attempt():
            got = labs.request(name, f"/v1/steps/1/{query}")
            return got.status == 200 and json.loads(got.body)
        return wait_until(attempt, f"{query} from {name}")

    return answer("bound?galaxy=2")["mass"], answer("groups")["masses"]


def compute(labs):
    labs.operate("submit", "--ic", MODEL, "--substeps", 200, "--steps", 1, "--name", "pair", "--copies", 3,
                 "--physics-version", 10)
    wait_for_step(labs, 1, "pair")


@needs_old_releases
def test_no_server_of_0_6_has_a_part_in_an_upgraded_servers_analysis(tmp_path, monkeypatch):
    for folder in "old", "new":
        (tmp_path / folder).mkdir()
    with old_pool("0.6", tmp_path / "old", "abc", monkeypatch) as labs:
        compute(labs)
        old = masses_from(labs, "a")
        replace_program(labs, "c")
        wait_until(lambda: "of the servers' protocol" in labs.log("c").read_text(), "c to be refused")
        wait_until(lambda: labs.log("c").read_text().count("c of lab c is at") == 2, "c to listen")
        assert labs.request("c", "/v1/steps/1/bound?galaxy=2").status == 503
        upgrade(labs, monkeypatch)
        upgraded = [masses_from(labs, name) for name in "abc"]
    with pool_of(tmp_path / "new", "abc") as labs:
        compute(labs)
        assert upgraded == [masses_from(labs, "a")] * 3
    assert old[0] != upgraded[0][0], "the releases must disagree about this step"
