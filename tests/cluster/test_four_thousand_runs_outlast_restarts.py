"""A pool holds the 4,000 runs that it promises, through a restart of all servers and the loss of a disk."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.program import driftwell, wait_until
from support.stored_steps import get_json, pool_of

KEPT_STEPS = 10_000


@pytest.mark.timeout(3600)
@pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"), reason="it needs DRIFTWELL_LONG_TESTS=1")
def test_four_thousand_runs_outlast_a_restart_and_an_empty_disk(tmp_path):
    with pool_of(tmp_path, "abc") as labs, ThreadPoolExecutor(7) as threads:
        def step():
            return get_json(labs, "/v1/runs/main/status")["step"] or 0

        def go_on(after):
            began = time.monotonic()
            labs.wait_for_members(*"abc")
            goal = step() + 20
            wait_until(lambda: step() >= goal, f"the run to go on after {after}")
            print(f"After {after}, all took part in 20 more steps within {time.monotonic() - began:.0f} s")

        def submit(suite):
            driftwell("submit", "--pool", labs.pool, "--ic", "plummer:n=10", "--dt", 2e-5, "--name", f"s{suite}",
                      "--vary", "seed=1..129", "--steps", 30, "--share", 0.1, timeout_s=3000)

        def stages():
            return {run["id"]: run["stage"] for run in get_json(labs, "/v1/runs")["runs"]}

        def elections():
            return sum(labs.log(name).read_text().count("leads the pool now") for name in "abc")

        def digests(records):
            return [get_json(labs, f"/v1/runs/{record}")["digests"] for record in records]

        labs.operate("submit", "--ic", "plummer:n=10", "--dt", 1e-6, "--name", "main", "--keep-every", 1)
        wait_until(lambda: step() >= KEPT_STEPS, "a long history", 900)
        list(threads.map(submit, range(31)))
        before = stages()
        finished = [run for run, stage in before.items() if stage == "finished"]
        assert len(before) == 4000 and finished
        sample = [f"main/record?to={KEPT_STEPS}", *(f"{run}/record" for run in finished[::20])]
        shown = digests(sample)
        elections_without_a_fault = elections() - 1

        for server in labs.servers.values():
            server.kill()
        for server in labs.servers.values():
            server.start()
        go_on("a restart of all servers")
        labs.servers["a"].kill()  # It is the one that answers the requests below.
        shutil.rmtree(labs.servers["a"].dir)
        labs.servers["a"].start()
        go_on("a return on an empty disk")

        after = stages()
        assert after.keys() == before.keys() and {after[run] for run in finished} == {"finished"}
        assert digests(sample) == shown
        assert elections_without_a_fault == 0
