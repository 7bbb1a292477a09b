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
PIECE_HEADER = "<4B3I"


def server_id(name):
    return xxhash.xxh3_64_intdigest(name) & 0xFFFFFFFF | 1


def encode(schema, message, text):
    """Turns a message in Protocol Buffers' text format into bytes."""
    command = ["protoc", "-I", ROOT, f"--encode=driftwell.pb.{message}", f"proto/{schema}.proto"]
    return subprocess.run(command, input=text.encode(), stdout=subprocess.PIPE, check=True, cwd=ROOT).stdout


def decode(schema, message, data):
    command = ["protoc", "-I", ROOT, f"--decode=driftwell.pb.{message}", f"proto/{schema}.proto"]
    return subprocess.run(command, input=data, stdout=subprocess.PIPE, check=True, cwd=ROOT).stdout.decode()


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
        self._incoming = self._link.makefile("rb")
        self._incoming.read(*struct.unpack("<I", self._incoming.read(4)))
        self._calls = 0

    def _send(self, frame, body=b""):
        head = encode("net", "Frame", f"pool: {self._pool} incarnation: 1 {frame}")
        piece = struct.pack(PIECE_HEADER, CONTROL_LANE, 1, 1, 0, len(head) + len(body), len(head), len(body))
        self._link.sendall(piece + head + body)

    def send_datagram(self, text):
        self._send("datagram: true", encode("cluster", "Datagram", text))

    def call(self, method, request):
        """Makes a remote procedure call, and does not wait for its response."""
        self._calls += 1
        self._send(f"rpc {{ call: {self._calls} attempt: 1 method: {method} timeout_ms: 10000 }}", request)

    def targets_incarnation(self):
        """The number that tells this start of the target's process from others. Every packet of its own bears it."""
        self._send("probe { }")
        while True:
            _, first, _, _, size, head_size, _ = struct.unpack(PIECE_HEADER, self._incoming.read(16))
            piece = self._incoming.read(size)
            frame = decode("net", "Frame", piece[:head_size]) if first else ""
            if "probe_reply" in frame:
                return int(re.search(r"incarnation: (\d+)", frame)[1])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._incoming.close()
        self._link.close()
