"""An invitation that lists no hosts is not valid for those that other labs use already."""

import socket
import ssl

from support.consortium import Consortium
from support.program import wait_until


def test_a_lab_cannot_pose_as_another_labs_host(tmp_path):
    with Consortium(tmp_path, "a") as labs:
        labs.start("a", labs.invite("east"), "--found")
        labs.wait_for_members("a")
        with socket.create_server(("", 0)) as probe:
            port = probe.getsockname()[1]
        labs.start("x", labs.invite("west"), "--url", f"https://{labs.host('a')}:{port}", "--listen", f"0.0.0.0:{port}")
        connection = wait_until(lambda: connect(labs.host("x"), port), "the impostor to listen", 30)
        client = ssl.create_default_context(cafile=labs.pool / "keys/pool.pem")
        with connection:
            assert not accepts(client, connection, labs.host("a"))


def connect(host, port):
    try:
        return socket.create_connection((host, port), 5)
    except OSError:
        return None


def accepts(client, connection, host):
    try:
        client.wrap_socket(connection, server_hostname=host).close()
    except ssl.SSLCertVerificationError:
        return False
    return True
