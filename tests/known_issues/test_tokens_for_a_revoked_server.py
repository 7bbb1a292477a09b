"""A revoked lab should get no researcher's token."""

import contextlib

import driftwell
from support.agreeable_server import agreeable_server
from support.hostile import HOSTILE
from support.stored_steps import pool_of


def test_the_python_package_refuses_a_revoked_certificate(tmp_path):
    with pool_of(tmp_path, "abc" + HOSTILE) as labs:
        labs.operate("revoke", "lab", HOSTILE)
        labs.servers.pop(HOSTILE).kill()
        with agreeable_server(labs, HOSTILE, 0, tls=True) as revoked, contextlib.suppress(Exception):
            driftwell.connect(f"https://{labs.host(HOSTILE)}:{revoked.server_port}", token=labs.token,
                              ca=str(labs.pool / "keys/pool.pem"), patience_s=2)
        assert revoked.requests == []
