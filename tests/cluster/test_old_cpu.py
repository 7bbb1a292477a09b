"""A server whose CPU lacks AVX2 and FMA gets no work while the others can do without it, and is told why."""

import os

from support.program import BINARY, driftwell
from support.stored_steps import pool_of, status_of

OLD_CPU = {"DRIFTWELL_SIMD": "portable"}


def test_an_old_cpu_stays_idle_with_a_reason(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        flags = labs.flags("d", labs.invite("d"))
        assert "lacks AVX2 or FMA" in driftwell("doctor", *flags, env=OLD_CPU).stdout
        labs.launch("d", [BINARY, "server", *flags], env={**os.environ, **OLD_CPU})
        labs.wait_for_members(*"abcd")
        labs.operate("submit", "--ic", "plummer:n=20000", "--balance", "fixed")
        labs.advance()
        (old,) = [server for server in status_of(labs)["servers"] if server["name"] == "d"]
        assert old["state"] == "idle" and "lacks AVX2 or FMA" in old["why"]

        labs.operate("stop")
        labs.operate("delete", "run-1")
        labs.operate("submit", "--ic", "plummer:n=2000", "--balance", "fixed", "--share", 0.5)
        labs.advance()
        (old,) = [server for server in status_of(labs)["servers"] if server["name"] == "d"]
        assert old["owned"] == 0 and sum(server["owned"] for server in status_of(labs)["servers"]) > 0
