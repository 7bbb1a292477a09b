"""No step should be committed while all its copies are on one host, but a server cannot tell what its host is."""

from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import pool_of, status_of


def test_servers_on_one_host_commit_no_step(tmp_path):
    with pool_of(tmp_path, "ab") as labs:  # Each states a machine of its own.
        labs.operate("submit", "--ic", "plummer:n=100", "--steps", 0)
        status = wait_until(lambda: ((now := status_of(labs))["step"] is not None or "machine" in now["waiting"])
                            and now, "a step, or a wait for a second machine")
        with known_issue("machines-that-share-a-host"):
            assert status["step"] is None
