"""Signs requests with a pool's key. It follows docs/internals/trust.md, and shares no code with the program."""

import hashlib
import json
import secrets
import time
import urllib.parse

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from support.pool import ask


def authorization(pool_folder, method, target, body=b"", age_s=0, key_file=None):
    """The value of the Authorization header. With `key_file`, its owner signs in place of the pool."""
    key = serialization.load_pem_private_key((pool_folder / "keys/pool.key").read_bytes(), None)
    point = key.public_key().public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)
    pool = int.from_bytes(hashlib.sha256(hashlib.sha256(point).digest()[:16]).digest()[:8], "little")
    signer = "@pool"
    if key_file:
        own = json.loads(key_file.read_text())
        signer, key = own["name"], serialization.load_pem_private_key(own["key"].encode(), None)
    claims = f"Signed {signer} {int(time.time() - age_s)} {secrets.randbits(64)} {hashlib.sha256(body).hexdigest()}"
    text = f"driftwell request\n{pool}\n{claims}\n{method}\n{target}"
    return f"{claims} {key.sign(text.encode(), ec.ECDSA(hashes.SHA256())).hex()}"


def signed_request(pool_folder, url, body=None, timeout_s=30):
    """Returns an Answer whatever its status. A body makes it a POST."""
    target = urllib.parse.urlsplit(url)._replace(scheme="", netloc="").geturl()
    header = authorization(pool_folder, "GET" if body is None else "POST", target, body or b"")
    return ask(url, None, body, timeout_s, authorization=header)
