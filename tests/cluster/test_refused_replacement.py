"""A replacement whose input is refused deletes no recoverable run."""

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
