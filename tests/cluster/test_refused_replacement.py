"""A replacement whose input is refused deletes no recoverable run, and one that comes back takes no other's name."""

import pytest

from support.program import wait_until
from support.stored_steps import get_json, pool_of, wait_for_step


@pytest.mark.parametrize("start", [("--ic", "missing.hdf5"), ("--branch", 99)], ids=["file", "branch"])
def test_bad_input_deletes_nothing(start, tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        for name in "old", "new":
            labs.operate("submit", "--ic", "plummer:n=300", "--name", name, "--replace", "--steps", 3)
            wait_for_step(labs, 3, name)
        before = wait_until(lambda: get_json(labs, "/v1/runs").get("recoverable"), "the old run to be replaced")
        refused = labs.operate("submit", *start, "--replace", check=False)
        assert refused.returncode != 0 and "deleted for good" not in refused.stderr
        assert get_json(labs, "/v1/runs").get("recoverable") == before


def test_a_run_that_is_brought_back_takes_no_other_runs_name(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        for name in "old", "new":
            labs.operate("submit", "--ic", "plummer:n=300", "--name", name, "--replace", "--steps", 3)
            wait_for_step(labs, 3, name)
        replaced, = wait_until(lambda: get_json(labs, "/v1/runs").get("recoverable"), "the old run to be replaced")
        labs.operate("submit", "--ic", "plummer:n=200", "--name", "old", "--steps", 2)
        wait_for_step(labs, 2, "old")
        refused = labs.operate("resume", "--run", replaced["id"], check=False)
        assert refused.returncode != 0 and "another run is called old" in refused.stderr
        assert get_json(labs, "/v1/runs/old/status?current=1")["run"]["id"] != replaced["id"]
        labs.operate("delete", "old")
        labs.operate("resume", "--run", replaced["id"])
        assert get_json(labs, "/v1/runs/old/status?current=1")["run"]["id"] == replaced["id"]
