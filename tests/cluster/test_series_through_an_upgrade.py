"""The rows that keepers of release 0.6 wrote outlast their upgrade, but not the deletion of their series."""

import json

import pytest

from support import pool
from support.consortium import Consortium
from support.program import BINARY, ROOT, wait_until
from support.snapshot_copies import needs_0_6, start_again
from support.stored_steps import get_json, wait_for_step

OLD = ROOT / "build/previous-0.6/build/bin/driftwell"


@pytest.mark.skipif(not OLD.exists(), reason="tools/build-previous.sh has not built release 0.6")
def test_rows_of_old_keepers_count_after_their_upgrade(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        for name in "bca":
            flags = labs.flags(name, labs.invite(name))
            labs.launch(name, [BINARY if name == "a" else OLD, "server", *flags, *(["--found"] if name == "b" else [])])
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", "plummer:n=100", "--steps", 2, "--keep-every", 1, "--physics-version", 10)
        wait_for_step(labs, 2)

        def ask(name, path, body=None):
            answer = wait_until(lambda: (got := labs.request(name, path, body)).status not in (429, 503) and got, path)
            return json.loads(answer.body)

        ids = [ask("ab"[radius % 2], f"/v1/series?query=sums&sphere=0,0,0,{radius}", b"")["id"]
               for radius in range(1, 9)]
        wait_until(lambda: {one["stage"] for one in ask("a", "/v1/series")["series"]} == {"whole"}, "whole series")
        rows = {one: ask("b", f"/v1/series/{one}") for one in ids}
        labs.servers["b"].kill()
        # A spare copy may be removed. A link to it then stays as it is, but shows any file that is cut off as damaged.
        for path in tmp_path.glob("b/series/*.rows"):
            (tmp_path / path.name).hardlink_to(path)
        files = {path: path.read_bytes() for path in tmp_path.glob("*.rows")}
        labs.launch("b", [BINARY, *labs.servers["b"].command[1:]])
        wait_until(lambda: labs.request_succeeds("b", "/v1/series"), "its return")
        assert {one: ask("b", f"/v1/series/{one}") for one in ids} == rows
        assert {path: path.read_bytes() for path in files} == files


@needs_0_6
def test_a_series_that_is_ordered_again_at_once_is_computed_anew(tmp_path):
    def masses(name):
        answer = wait_until(lambda: (got := labs.request(name, path)).status == 200 and got, "the rows")
        return [row["mass"] for row in json.loads(answer.body)["rows"]]

    def order():
        request = "a", "/v1/series?query=bound&from=0&to=3", b""
        answer = wait_until(lambda: (got := labs.request(*request)).status not in (429, 503) and got, "the order")
        return "/v1/series/" + json.loads(answer.body)["id"]

    with Consortium(tmp_path, list("abc")) as labs:
        for name in "abc":
            founding = ["--found"] if name == "a" else []
            labs.launch(name, [OLD, "server", *labs.flags(name, labs.invite(name)), *founding])
        labs.wait_for_members(*"abc")
        # Release 0.6 leaves one of these two galaxies out of `bound` in some steps.
        labs.operate("submit", "--ic", "encounter:n=8000,2.mass_factor=1,2.separation=60,2.pericentre=10",
                     "--substeps", 30, "--steps", 3, "--keep-every", 1, "--physics-version", 10)
        wait_for_step(labs, 3)
        path = order()
        of_0_6 = masses("a")
        for name in "abc":
            start_again(labs, name, BINARY)
        true = [get_json(labs, f"/v1/steps/{step}/bound")["mass"] for step in range(4)]
        assert of_0_6 != pytest.approx(true, rel=0.1)

        wait_until(lambda: pool.ask(labs.servers["a"].url + path, labs.token, None, 60, "DELETE").status == 200,
                   "the deletion")
        assert order() == path
        assert [masses(name) for name in "abc"] == [pytest.approx(true)] * 3
