"""One bit of a particle flips in its owner's memory. That costs an epoch, and nothing else."""

import os

import pytest

from support.program import FAULTY_BINARY, evolve_digests, wait_until
from support.stored_steps import get_json, pool_of

IC = "plummer:n=3000,seed=5"
STEPS = 20


@pytest.mark.parametrize("field", ["velocity", "position", "mass", "id"])
def test_a_run_goes_on_from_the_disks_with_the_right_digests(tmp_path, field):
    with pool_of(tmp_path, "abc") as labs:
        faulty = labs.servers["c"]
        faulty.kill()
        faulty.start(executable=FAULTY_BINARY, env={**os.environ, "DRIFTWELL_FLIP_PARTICLE_BIT": field})
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", IC)
        wait_until(lambda: "has changed in memory" in labs.log("c").read_text(), "the flipped bit to be noticed")
        labs.advance(STEPS)
        labs.operate("pause")
        commits = get_json(labs, "/v1/history?from=0")["commits"]
        assert [commit["digest"] for commit in commits] == evolve_digests(IC, commits[-1]["step"])
        get_json(labs, f"/v1/steps/{commits[-1]['step']}/sums")
