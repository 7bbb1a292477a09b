"""No step is committed with a force in which a bit has flipped."""

import os

from support.known_issue import known_issue
from support.program import FAULTY_BINARY, evolve_digests
from support.stored_steps import get_json, pool_of, wait_for_step

IC = "merger:n=20000,seed=11"


def test_a_flipped_force_is_never_committed(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        command = [FAULTY_BINARY, "server", *labs.flags("d", labs.invite("d"))]
        labs.launch("d", command, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "one-force"})
        labs.wait_for_members(*"abcd")
        labs.operate("submit", "--ic", IC, "--steps", 3, "--balance", "fixed")
        wait_for_step(labs, 3)
        shown = [commit["digest"] for commit in get_json(labs, "/v1/history?from=0")["commits"]]
        sound = evolve_digests(IC, 3)
        assert len(shown) == len(sound) and shown[0] == sound[0]
        with known_issue("flipped-force-is-committed"):
            assert shown == sound
