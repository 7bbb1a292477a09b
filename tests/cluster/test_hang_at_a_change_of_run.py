"""A worker's hung thread costs at most two steps and 2 s, also if the pool is just changing from one run to another."""

import time

import pytest

from support.hangs import stopped_thread
from support.program import wait_until
from support.stored_steps import get_json, pool_of, status_of, wait_for_step

IC = "plummer:n=2000"


@pytest.mark.roomy
def test_a_thread_that_hangs_before_an_epoch_has_stored_a_step(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        for name in "first", "second":
            labs.operate("submit", "--ic", IC, "--name", name, "--steps", 5)
            wait_for_step(labs, 5, name)
        worker = next(server["name"] for server in status_of(labs)["servers"] if not server["voter"])
        with stopped_thread(labs.servers[worker], "compute"):
            labs.operate("resume", "--run", "first", "--steps", 1000)
            began = time.monotonic()
            wait_until(lambda: get_json(labs, "/v1/runs/first/status")["step"] > 5, "the run to go on", 45)
            assert time.monotonic() - began <= 4
            assert "compute thread has been blocked" in labs.log(worker).read_text()
