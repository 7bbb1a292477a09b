"""The rows that keepers of release 0.6 wrote outlast their upgrade, whichever release accepted the series."""

import json

import pytest

from support.consortium import Consortium
from support.program import BINARY, ROOT, wait_until
from support.stored_steps import wait_for_step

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
