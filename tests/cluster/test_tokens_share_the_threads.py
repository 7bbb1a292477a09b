"""Under `ulimit -v`, one token's long polls leave threads for other tokens."""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

from support.consortium import Consortium
from support.program import BINARY, wait_until


def test_long_polls_keep_no_other_token_out(tmp_path):
    def limit():
        resource.setrlimit(resource.RLIMIT_AS, (4 << 30,) * 2)
        resource.setrlimit(resource.RLIMIT_STACK, (8 << 20,) * 2)

    with Consortium(tmp_path, list("abc")) as labs:
        for name in "abc":
            command = [BINARY, "server", *labs.flags(name, labs.invite(name)), *(["--found"] if name == "a" else [])]
            labs.launch(name, command, name, preexec_fn=limit)
        labs.wait_for_members(*"abc")
        ada, bob = (labs.operate("token", name).stdout.strip() for name in ("ada", "bob"))
        labs.operate("submit", "--ic", "plummer:n=2000")
        wait_until(lambda: labs.request_succeeds("a", "/v1/steps/latest"), "a step")
        labs.operate("pause")
        with ThreadPoolExecutor(30) as threads:
            polls = [threads.submit(labs.request, "a", "/v1/history?from=1000000&wait=5", token=ada) for _ in range(30)]
            statuses = set()
            while not all(poll.done() for poll in polls):
                statuses.add(labs.request("a", "/v1/status", token=bob).status)
                time.sleep(0.2)
        assert 429 not in statuses
        assert {poll.result().status for poll in polls} == {200, 429}
