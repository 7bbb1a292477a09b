"""Speaks the servers' own protocol with a member's key, as someone who has broken into that member would."""

import re
import socket
import ssl
import struct
import subprocess

import xxhash

from support.consortium import PEER_PORT
from support.program import ROOT, TIMEOUT_S

WIRE_VERSION = int(re.search(r"kWireVersion = (\d+)", (ROOT / "src/platform/network/wire_version.h").read_text())[1])
CONTROL_LANE = 0


def server_id(name):
    return xxhash.xxh3_64_intdigest(name) & 0xFFFFFFFF | 1


def encode(schema, message, text):
    """Turns a message in Protocol Buffers' text format into bytes."""
    command = ["protoc", "-I", ROOT, f"--encode=driftwell.pb.{message}", f"proto/{schema}.proto"]
    return subprocess.run(command, input=text.encode(), stdout=subprocess.PIPE, check=True, cwd=ROOT).stdout


def quoted(data):
    """Bytes, as a string of the text format."""
    return '"' + "".join(f"\\{byte:03o}" for byte in data) + '"'


class HostileMember:
    """A link to the server `target`, under the name and the key of the stopped server `name`. Use it in a `with`."""

    def __init__(self, labs, name, target, pool):
        self._pool = pool
        folder = labs.folder / f"{name}.credentials"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(folder / "server.pem", folder / "server.key")
        self._link = context.wrap_socket(socket.create_connection((labs.host(target), PEER_PORT), TIMEOUT_S))
        greeting = encode("trust", "Greeting", f'name: "{name}" pool: {pool} wire_version: {WIRE_VERSION}')
        self._link.sendall(struct.pack("<I", len(greeting)) + greeting)
        self._link.recv(1)

    def send_datagram(self, text):
        head = encode("net", "Frame", f"pool: {self._pool} incarnation: 1 datagram: true")
        body = encode("cluster", "Datagram", text)
        piece = struct.pack("<4B3I", CONTROL_LANE, 1, 1, 0, len(head) + len(body), len(head), len(body))
        self._link.sendall(piece + head + body)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._link.close()
