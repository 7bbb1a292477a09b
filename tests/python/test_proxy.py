"""Through a web proxy, the package judges a certificate by the server's host and port, and not by the proxy's."""

import contextlib
import datetime
import http.server
import ssl
import threading

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from driftwell import DriftwellError, connect
from support.program import driftwell

HOST, PORT = "server.invalid", 7403
DESCRIPTION = x509.ObjectIdentifier("2.5.4.13")  # A lab's certificate has the end of its invitation there.


def write_certificate(path, lists_host):
    """The certificate is its own authority, and the file has its key too."""
    key = ec.generate_private_key(ec.SECP256R1())
    fields = {NameOID.COMMON_NAME: HOST, NameOID.ORGANIZATION_NAME: "north", DESCRIPTION: "100"}
    name = x509.Name([x509.NameAttribute(*field) for field in fields.items()])
    now, day = datetime.datetime.utcnow(), datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    if lists_host:
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(HOST)]), critical=False)
    pem = serialization.Encoding.PEM
    path.write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(pem)
                     + key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))


@contextlib.contextmanager
def proxy_that_is_the_server_too(certificate):
    """It answers inside each tunnel itself, with a refusal. `tokens` lists what it has been sent there."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate)

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_CONNECT(self):
            proxy.tunnels.add(self.path)
            self.send_response(200)
            self.end_headers()
            with contextlib.suppress(OSError), context.wrap_socket(self.connection.dup(), server_side=True) as inner:
                Handler(inner, self.client_address, self.server)

        def do_GET(self):
            proxy.tokens.add(self.headers["Authorization"])
            self.send_error(401)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        proxy.tunnels, proxy.tokens = set(), set()
        threading.Thread(target=proxy.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()


@pytest.mark.parametrize("proxy_host", ["127.0.0.1", "localhost"])
@pytest.mark.parametrize("lists_host, revoked, is_trusted", [
    (True, "another.invalid", True), (True, HOST, False), (True, f"{HOST}:{PORT}", False),
    (False, "another.invalid", False),
])
@pytest.mark.filterwarnings("ignore:Certificate for")
def test_only_a_sound_server_gets_the_token(proxy_host, lists_host, revoked, is_trusted, tmp_path, monkeypatch):
    write_certificate(tmp_path / "pool.pem", lists_host)
    (tmp_path / "pool.pem.revoked").write_text(f"host {revoked} north 100\n")
    with proxy_that_is_the_server_too(tmp_path / "pool.pem") as proxy:
        monkeypatch.setenv("https_proxy", f"http://{proxy_host}:{proxy.server_port}")
        monkeypatch.setenv("no_proxy", "another.invalid")
        with pytest.raises(DriftwellError):
            connect(f"https://{HOST}:{PORT}", token="secret", ca=tmp_path / "pool.pem", patience_s=0.5)
    assert proxy.tunnels == {f"{HOST}:{PORT}"}
    assert proxy.tokens == ({"Bearer secret"} if is_trusted else set())


def test_the_command_line_uses_the_proxy_too(tmp_path):
    write_certificate(tmp_path / "pool.pem", lists_host=True)
    with proxy_that_is_the_server_too(tmp_path / "pool.pem") as proxy:
        driftwell("status", "--from", f"https://{HOST}:{PORT}", check=False,
                  env={"https_proxy": f"http://127.0.0.1:{proxy.server_port}", "no_proxy": "another.invalid",
                       "DRIFTWELL_TOKEN": "secret", "DRIFTWELL_CA": str(tmp_path / "pool.pem")})
    assert (proxy.tunnels, proxy.tokens) == ({f"{HOST}:{PORT}"}, {"Bearer secret"})
