"""A server under `ulimit -v` should refuse the queries for which it has no room."""

import contextlib
import http.client
import resource
from concurrent.futures import ThreadPoolExecutor

from support.consortium import Consortium
from support.program import BINARY
from support.stored_steps import wait_for_step


def test_many_queries_at_once_exhaust_no_memory(tmp_path):
    def limit():
        resource.setrlimit(resource.RLIMIT_AS, (1 << 30,) * 2)
        resource.setrlimit(resource.RLIMIT_STACK, (8 << 20,) * 2)

    def ask_for_picture(number):
        path = f"/v1/steps/0/projection?centre=0,0,0&width={1 + number}&pixels=512"
        with contextlib.suppress(OSError, http.client.HTTPException):
            return labs.request("a", path, token=tokens[number % len(tokens)]).status

    with Consortium(tmp_path, list("abc")) as labs:
        for name in "abc":
            command = [BINARY, "server", *labs.flags(name, labs.invite(name)), *(["--found"] if name == "a" else [])]
            labs.launch(name, command, name, preexec_fn=limit)
        labs.wait_for_members(*"abc")
        tokens = [labs.operate("token", f"user{number}").stdout.strip() for number in range(20)]
        labs.operate("submit", "--ic", "plummer:n=200000", "--steps", 0)
        wait_for_step(labs, 0)
        with ThreadPoolExecutor(120) as threads:
            statuses = set(threads.map(ask_for_picture, range(480)))
        assert 200 in statuses and statuses <= {200, 429, 503}
        for name in "abc":
            log = labs.log(name).read_text()
            assert "bad_alloc" not in log and "cannot start a thread" not in log
