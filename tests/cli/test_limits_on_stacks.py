"""A run should not depend on `ulimit -s`, which clusters set as their Fortran programs need it."""

import resource
import subprocess

import pytest

from support.program import BINARY, TIMEOUT_S


@pytest.mark.parametrize("limit", [resource.RLIMIT_AS, resource.RLIMIT_DATA], ids=["address space", "data"])
@pytest.mark.parametrize("command", [["run", "--dir", "pool", "--servers", "2"], ["evolve", "--out", "end.hdf5"]],
                         ids=["run", "evolve"])
def test_large_stacks_do_not_exhaust_a_limit_on_memory(tmp_path, limit, command):
    def restrict():
        resource.setrlimit(limit, (2 << 30,) * 2)
        resource.setrlimit(resource.RLIMIT_STACK, (1 << 30,) * 2)

    done = subprocess.run([BINARY, *command, "--ic", "plummer:n=2000", "--steps", "2", "--threads", "4"], cwd=tmp_path,
                          capture_output=True, text=True, timeout=TIMEOUT_S, preexec_fn=restrict)
    assert done.returncode == 0, done.stderr
