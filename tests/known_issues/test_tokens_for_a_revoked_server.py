"""A revoked lab should get no researcher's token."""

import contextlib
import shutil

import driftwell
from support.agreeable_server import agreeable_server
from support.hostile import HOSTILE
from support.known_issue import known_issue
from support.stored_steps import pool_of


def test_a_client_that_was_never_told_of_the_revocation_sends_no_token(tmp_path):
    with pool_of(tmp_path, "abc" + HOSTILE, names_hosts=True) as labs:
        researchers_copy = shutil.copy(labs.pool / "keys/pool.pem", tmp_path)
        labs.operate("revoke", "lab", HOSTILE)
        labs.servers.pop(HOSTILE).kill()
        with agreeable_server(labs, HOSTILE, 0, tls=True) as revoked, contextlib.suppress(Exception):
            driftwell.connect(f"https://{labs.host(HOSTILE)}:{revoked.server_port}", token=labs.token,
                              ca=researchers_copy, patience_s=2)
        with known_issue("revoked-seed-swallows-commands"):
            assert revoked.requests == []
