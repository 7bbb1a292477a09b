"""A revoked server should stay shut out, though it has kept an invitation that has not expired."""

import time

from support.stored_steps import pool_of


def test_a_revoked_machine_does_not_return_under_another_name(tmp_path):
    with pool_of(tmp_path, "abcx") as labs:
        labs.operate("revoke", "server", "x")
        labs.servers.pop("x").kill()
        again = labs.start("y", tmp_path / "x.invitation")
        deadline = time.monotonic() + 20
        while again.alive() and time.monotonic() < deadline:
            assert "y" not in labs.states()
            time.sleep(0.2)
