"""A lab that signs a certificate for a host of its own choice."""

import datetime
import ipaddress
import json
import ssl

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization


def impostors_context(labs, invitation, host, in_common_name=False):
    """For a TLS server. With `in_common_name` the certificate lists no hosts, and has this one as its name."""
    lab = json.loads(invitation.read_text())
    key = serialization.load_pem_private_key(lab["lab_key"].encode(), None)
    try:
        name = x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        name = x509.DNSName(host)
    builder = x509.CertificateBuilder(
        issuer_name=x509.load_pem_x509_certificate(lab["lab_certificate"].encode()).subject,
        subject_name=x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, host if in_common_name else "impostor")]),
        public_key=key.public_key(), serial_number=1,
        not_valid_before=datetime.datetime(2000, 1, 1), not_valid_after=datetime.datetime(2100, 1, 1),
    )
    if not in_common_name:
        builder = builder.add_extension(x509.SubjectAlternativeName([name]), critical=False)
    certificate = builder.sign(key, hashes.SHA256())
    chain = labs.folder / "impostor.pem"
    chain.write_text(certificate.public_bytes(serialization.Encoding.PEM).decode() + lab["lab_certificate"] + lab["lab_key"])

    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(chain)
    return server_context


def can_pose_as(labs, invitation, host):
    """Whether an ordinary TLS client that trusts the pool's certificate takes the lab's server for that host."""
    server_context = impostors_context(labs, invitation, host)
    client_context = ssl.create_default_context(cafile=labs.pool / "keys/pool.pem")
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(back, there, server_hostname=host)
    server = server_context.wrap_bio(there, back, server_side=True)
    for side in client, server, client:
        try:
            side.do_handshake()
        except ssl.SSLWantReadError:
            continue
        except ssl.SSLCertVerificationError:
            return False
        return True
    raise AssertionError("the handshake did not end")
