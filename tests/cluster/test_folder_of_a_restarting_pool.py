"""A command that is given a live run's folder waits for its servers, as one that is given a URL does."""

import contextlib
import subprocess

from support.pool import Pool
from support.program import BINARY, TIMEOUT_S, wait_until


def test_query_waits_when_a_server_asks_it_to(tmp_path):
    with Pool(tmp_path / "run", "--ic", "plummer:n=300", "--steps", 5, "--stay", "--servers", 3) as pool:
        pool.wait_for_step(5)
        first, *others = pool.servers
        for server in pool.servers:
            server.kill()
        first.start()

        def asks_for_another_try():
            with contextlib.suppress(OSError):
                return pool.request("/v1/status").status == 503

        wait_until(asks_for_another_try, "the lone server to answer")
        with subprocess.Popen([BINARY, "query", "sums", "--from", pool.dir], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              text=True) as query:
            query.stderr.readline()  # It has been turned away.
            for server in others:
                server.start()
            _, complaint = query.communicate(timeout=TIMEOUT_S)
        assert query.returncode == 0, complaint
