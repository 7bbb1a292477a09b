"""Three promises hold as they are written, without the exceptions that the manual makes."""

import os

import numpy as np
import pytest

import driftwell as client
from support.known_issue import known_issue
from support.program import BINARY
from support.stored_steps import pool_of, status_of
from support.workloads import PLUNGE, PLUNGE_STEPS


def test_an_old_cpu_computes_nothing_when_the_others_lack_memory(tmp_path):
    """P160."""
    memory = "--memory", 64_000_000 + 260 * 5000 * 4 // 3  # Room for 5,000 particles.
    with pool_of(tmp_path, "abc", *memory) as labs:
        labs.launch("d", [BINARY, "server", *labs.flags("d", labs.invite("d")), *map(str, memory)],
                    env={**os.environ, "DRIFTWELL_SIMD": "portable"})
        labs.wait_for_members(*"abcd")
        labs.operate("submit", "--ic", "plummer:n=16500", "--balance", "fixed")
        labs.advance()
        (old,) = [server for server in status_of(labs)["servers"] if server["name"] == "d"]
        with known_issue("three-promises-have-exceptions"):
            assert old["owned"] == 0


@pytest.mark.parametrize("flags", [("merger:n=500", "--softening", 0.001), (*PLUNGE, "--physics-version", 9)],
                         ids=["merger", "version 9"])
def test_every_default_step_that_is_too_coarse_pauses_the_run(start_pool, flags):
    """P155."""
    pool = start_pool("--ic", *flags, "--steps", PLUNGE_STEPS)
    pool.wait()
    assert "too coarse" in pool.log.read_text()
    with known_issue("three-promises-have-exceptions"):
        assert pool.step < PLUNGE_STEPS


def test_an_expansion_has_the_runs_accuracy(start_pool):
    """P51."""
    pytest.importorskip("galpy")
    pool = start_pool("--ic", "plummer:n=2000,radius=1", "--accuracy", 1e-5, "--steps", 0, "--stay")
    step = client.connect(pool.servers[0].url, pool.token, progress=False).at(0)
    radii = np.linspace(0.2, 2, 10)
    series = step.expansion(1, nmax=40, lmax=12, centre=(0, 0, 0)).to_galpy()
    found, true = [series(radius / 8, 0, phi=0) for radius in radii], step.field(np.outer(radii, (1, 0, 0))).potential
    assert found == pytest.approx(true, rel=0.05)
    with known_issue("three-promises-have-exceptions"):
        assert found == pytest.approx(true, rel=1e-4)
