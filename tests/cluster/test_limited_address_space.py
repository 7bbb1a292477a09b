"""Servers under `ulimit -v`, as a batch system may start them."""

import resource

import pytest

from support.consortium import Consortium
from support.program import BINARY, wait_until


@pytest.mark.parametrize("mebibytes", [700, 1100])
def test_servers_offer_no_more_memory_than_they_can_get(tmp_path, mebibytes):
    def limit():
        resource.setrlimit(resource.RLIMIT_AS, (mebibytes << 20,) * 2)
        resource.setrlimit(resource.RLIMIT_STACK, (8 << 20,) * 2)

    with Consortium(tmp_path, list("abc")) as labs:
        for name in "abc":
            command = [BINARY, "server", *labs.flags(name, labs.invite(name)), *(["--found"] if name == "a" else [])]
            labs.launch(name, command, name, preexec_fn=limit)
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--name", "large", "--ic", "plummer:n=10000000,seed=1")
        wait_until(lambda: "of memory" in labs.status().get("waiting", ""), "the run to wait for memory")
        assert not any("bad_alloc" in labs.log(name).read_text() for name in "abc")
        labs.operate("submit", "--name", "small", "--ic", "plummer:n=2000,seed=1")
        wait_until(lambda: labs.request_succeeds("a", "/v1/runs/small/steps/latest"), "a step of the small run")
