"""A server whose CPU lacks AVX2 and FMA gets no work while the others can do without it, and is told why."""

import os

import pytest

from support.program import BINARY, driftwell, wait_until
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


@pytest.mark.parametrize("flags", [[], ["--share", 0.5], ["--share", 0.5, "--vary", "seed=1..2"]])
def test_an_old_cpu_that_is_needed_for_a_copy_computes_nothing(tmp_path, flags):
    with pool_of(tmp_path, "ab") as labs:
        labs.launch("c", [BINARY, "server", *labs.flags("c", labs.invite("c"))], env={**os.environ, **OLD_CPU})
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", "plummer:n=20000", "--copies", 3, *flags)
        for _ in range(3):
            labs.advance()
            (old,) = [server for server in status_of(labs)["servers"] if server["name"] == "c"]
            assert old["owned"] == 0
        wait_until(lambda: {server["name"]: server["followed"] for server in status_of(labs)["servers"]}["c"], "a copy")
