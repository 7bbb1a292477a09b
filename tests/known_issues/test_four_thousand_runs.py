"""A pool should take the 4,000 runs that it promises without losing its leader."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.known_issue import known_issue
from support.program import driftwell
from support.stored_steps import pool_of


@pytest.fixture
def one_core():
    """The bug shows only while the leader is short of CPU time. The servers inherit this."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    yield
    os.sched_setaffinity(0, cores)


@pytest.mark.timeout(3600)
@pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"), reason="it needs DRIFTWELL_LONG_TESTS=1")
def test_a_flood_of_runs_brings_no_election(tmp_path, one_core):
    with pool_of(tmp_path, "abc") as labs, ThreadPoolExecutor(7) as threads:
        labs.operate("submit", "--ic", "plummer:n=100", "--dt", 1e-6)
        labs.advance()

        def submit(suite):
            return driftwell("submit", "--pool", labs.pool, "--ic", "plummer:n=10", "--dt", 2e-5, "--name", f"s{suite}",
                             "--vary", "seed=1..571", "--steps", 5, "--share", 0.1,
                             check=False, timeout_s=3000).returncode

        statuses = list(threads.map(submit, range(7)))
        with known_issue("thousands-of-runs-overload-the-leader"):
            assert statuses == [0] * 7
            assert sum(labs.log(name).read_text().count("leads the pool now") for name in "abc") == 1
