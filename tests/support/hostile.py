"""Attacks on a pool by a lab that speaks the servers' own protocol, and the check that revoking the lab ends the harm.

A test of an attack has this form:

    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        with HostileMember(labs, HOSTILE, "a") as link:
            link.send_datagram(pb.Datagram(close=1))
        revoke_and_require_recovery(labs)
"""

import contextlib
import datetime
import functools
import io
import itertools
import json
import queue
import secrets
import select
import shutil
import socket
import ssl
import struct
import subprocess
import tempfile
import threading
import time
import types
from pathlib import Path

import numpy as np
import xxhash
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format

from support.consortium import PEER_PORT, Consortium
from support.program import ROOT, TIMEOUT_S, driftwell, evolve_digests, wait_until
from support.queries import as_snapshot, assert_same
from support.snapshots import read_hdf5
from support.stored_steps import get_json

HONEST = "abcde"  # Each of these servers is alone in a lab of the same name.
HOSTILE = "x"  # The hostile lab, and its server.
IC = "plummer:n=2000,seed=5"
KEEP_EVERY = 50
RECOVERY_TIMEOUT_S = 90

CONTROL_LANE = 0
PIECE_HEADER = struct.Struct("<4B3I")
PIECE_BYTES = 1 << 16
GREETING_LENGTH = struct.Struct("<I")
FIELD_LENGTH = struct.Struct("<Q")


# ---- Messages ----

def _message_classes():
    with tempfile.NamedTemporaryFile() as file:
        names = [schema.relative_to(ROOT) for schema in ROOT.glob("proto/*.proto")]
        subprocess.run(["protoc", "-I", ".", f"--descriptor_set_out={file.name}", *names], check=True, cwd=ROOT)
        schemas = descriptor_pb2.FileDescriptorSet.FromString(file.read()).file
    factory = message_factory.MessageFactory(descriptor_pool.DescriptorPool())

    def class_of(descriptor):
        made = factory.GetPrototype(descriptor)
        for nested in descriptor.nested_types:
            setattr(made, nested.name, class_of(nested))
        return made

    for schema in schemas:  # Each comes after those that it imports.
        factory.pool.Add(schema)
    return {message.name: class_of(factory.pool.FindMessageTypeByName(f"driftwell.pb.{message.name}"))
            for schema in schemas if schema.package == "driftwell.pb" for message in schema.message_type}


# Every message of proto/, as in `pb.Datagram(audit={"stage": "DISPUTED"})` and `pb.Answers.FromString(data)`.
pb = types.SimpleNamespace(**_message_classes())


def server_id(name):
    return xxhash.xxh3_64_intdigest(name) & 0xFFFFFFFF | 1


def encode(message, text):
    """Turns a message in Protocol Buffers' text format into bytes."""
    return text_format.Parse(text, functools.reduce(getattr, message.split("."), pb)()).SerializeToString()


def quoted(data):
    """Bytes, as a string of the text format."""
    return '"' + "".join(f"\\{byte:03o}" for byte in data) + '"'


def _as_bytes(message):
    return message if isinstance(message, bytes) else message.SerializeToString()


# ---- Credentials ----

def mint_credentials(labs, name, invitation, key=None):
    """Makes a key and a certificate from an invitation, as a server does, but enrols nothing."""
    lab = json.loads(invitation.read_text())
    lab_certificate = lab.get("lab_certificate") or lab["labCertificate"]
    lab_key = serialization.load_pem_private_key((lab.get("lab_key") or lab["labKey"]).encode(), None)
    issuer = x509.load_pem_x509_certificate(lab_certificate.encode()).subject
    subject = x509.Name([*issuer.get_attributes_for_oid(x509.NameOID.ORGANIZATION_NAME),
                         x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    key = key or ec.generate_private_key(ec.SECP256R1())
    now, day = datetime.datetime.utcnow(), datetime.timedelta(days=1)
    certificate = x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number(), now - day,
                                          now + day).sign(lab_key, hashes.SHA256())
    folder, pem = labs.folder / f"{name}.credentials", serialization.Encoding.PEM
    folder.mkdir()
    (folder / "server.pem").write_bytes(certificate.public_bytes(pem) + lab_certificate.encode())
    (folder / "server.key").write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))


def sign_enrolment(labs, config, member):
    """The hostile lab's key can sign for any name. This follows docs/internals/trust.md."""
    invitation = json.loads((labs.folder / f"{HOSTILE}.invitation").read_text())
    key = serialization.load_pem_private_key(invitation["lab_key"].encode(), None)
    server = member.server
    fields = [text.encode() for text in (server.name, server.lab, server.machine, server.address, server.url)]
    text = f"driftwell enrolment\n{config.pool}\n{member.enrolment.signed_at}\n".encode()
    text += b"".join(b"%d %s\n" % (len(field), field) for field in [*fields, server.credential])
    member.enrolment.signature = key.sign(text, ec.ECDSA(hashes.SHA256()))


def tls_context(labs, name, protocol=ssl.PROTOCOL_TLS_CLIENT):
    """Shows the certificate of the server `name`, and accepts any."""
    folder = labs.folder / f"{name}.credentials"
    context = ssl.SSLContext(protocol)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(folder / "server.pem", folder / "server.key")
    return context


# ---- Links ----

def send_greeting(connection, greeting):
    connection.sendall(GREETING_LENGTH.pack(greeting.ByteSize()) + greeting.SerializeToString())


def read_greeting(connection):
    def read(size):
        data = b""
        while len(data) < size:
            if not (more := connection.recv(size - len(data))):
                raise ConnectionError("the server hung up")
            data += more
        return data

    return pb.Greeting.FromString(read(*GREETING_LENGTH.unpack(read(GREETING_LENGTH.size))))


class HostileMember:
    """A link to the server `target`, with the credentials of `name`, whose server must not be running. Use it in a `with`.

    `handlers` maps a method, such as "METHOD_POLL", to a function from the bytes of a request to its response. With
    such a map, even an empty one, the link also answers probes, so that the target takes this member for alive.
    Whatever else arrives is put in the queue `received`, as a Frame and its body."""

    def __init__(self, labs, name, target, handlers=None):
        self.name, self.received = name, queue.Queue()
        self._handlers = handlers
        self._incarnation = secrets.randbits(63) | 1
        self._numbers = itertools.count(secrets.randbits(31) << 32)
        self._responses = {}
        self._their_incarnation = self._their_stamp = 0
        self._outgoing = queue.Queue()
        self._closing = False

        # A server that refuses a greeting still tells its pool and its wire version.
        with self._connect(labs, target) as first_try:
            send_greeting(first_try, pb.Greeting(name=name))
            theirs = read_greeting(first_try)
        self.greeting = pb.Greeting(name=name, pool=theirs.pool, wire_version=theirs.wire_version,
                                    address=f"{labs.host(name)}:{PEER_PORT}")
        self._connection = self._connect(labs, target)
        send_greeting(self._connection, self.greeting)
        if refusal := read_greeting(self._connection).refusal:
            self._connection.close()
            raise ConnectionRefusedError(refusal)
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def _connect(self, labs, target):
        connection = socket.create_connection((labs.host(target), PEER_PORT), TIMEOUT_S)
        return tls_context(labs, self.name).wrap_socket(connection)

    def send_frame(self, body=b"", **fields):
        """`fields` are those of a Frame. With `origin`, this member poses as the forwarder of that server's packet."""
        head = pb.Frame(**{"pool": self.greeting.pool, "incarnation": self._incarnation, **fields}).SerializeToString()
        body = _as_bytes(body)
        packet, pieces = head + body, []
        for at in range(0, len(packet), PIECE_BYTES):
            piece = packet[at:at + PIECE_BYTES]
            pieces.append(PIECE_HEADER.pack(CONTROL_LANE, at == 0, 1, 0, len(piece), len(head), len(body)) + piece)
        self._outgoing.put(b"".join(pieces))

    def send_datagram(self, datagram, **frame):
        """Takes a Datagram, or one in the text format."""
        self.send_frame(encode("Datagram", datagram) if isinstance(datagram, str) else datagram, datagram=True, **frame)

    def call(self, method, request, **frame):
        """Makes a remote procedure call, and returns its number without waiting for the response."""
        number = next(self._numbers)
        self.send_frame(request, rpc={"call": number, "attempt": 1, "method": method, "timeout_ms": 10000}, **frame)
        return number

    def ask(self, method, request, timeout_s=5):
        """The bytes of the response, or None if the call is refused or ignored."""
        number = self.call(method, request)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: number in self._responses, "a response", timeout_s)
        return self._responses.get(number)

    def poll(self, target, wait=True, **question):
        """Puts a Poll.Question to the target alone, in this member's name. Returns its Answers, or None."""
        question = pb.Poll.Question(**{"origin": {"server": server_id(self.name)}, **question})
        request = tree_request(target, question)
        if not wait:
            self.call("METHOD_POLL", request)
            return None
        response = self.ask("METHOD_POLL", request)
        if response is None:
            return None
        head_size, = FIELD_LENGTH.unpack_from(response)
        return pb.Answers.FromString(response[2 * FIELD_LENGTH.size + head_size:])

    def share_calls_with(self, other):
        """A response may come by way of another server, and so on another link."""
        self._responses, self._numbers = other._responses, other._numbers

    def targets_incarnation(self):
        """The number that tells this start of the target's process from others. The target has by then read all that
        was sent before."""
        self._their_incarnation = 0
        self.send_frame(probe={})
        return wait_until(lambda: self._their_incarnation, "the answer to a probe")

    def _serve(self):
        """One thread reads and writes, as a TLS connection cannot be shared between two."""
        buffer, packets, last_write = bytearray(), {}, time.monotonic()
        with contextlib.suppress(OSError), self._connection as connection:
            while not self._closing or not self._outgoing.empty():
                if time.monotonic() - last_write > 0.5:
                    self._outgoing.put(PIECE_HEADER.pack(0, 0, 0, 1, 0, 0, 0))  # A beat keeps the link in use.
                while not self._outgoing.empty():
                    connection.settimeout(TIMEOUT_S)
                    connection.sendall(self._outgoing.get())
                    last_write = time.monotonic()
                if connection.pending() or select.select([connection], [], [], 0.005)[0]:
                    connection.settimeout(0)
                    with contextlib.suppress(ssl.SSLWantReadError):
                        if not (data := connection.recv(1 << 20)):
                            return
                        buffer += data
                    self._take_pieces(buffer, packets)

    def _take_pieces(self, buffer, packets):
        while len(buffer) >= PIECE_HEADER.size:
            lane, is_first, _, is_beat, size, head_size, body_size = PIECE_HEADER.unpack_from(buffer)
            end = PIECE_HEADER.size + size
            if len(buffer) < end:
                return
            piece, buffer[:end] = bytes(buffer[PIECE_HEADER.size:end]), b""
            if is_beat:
                continue
            if is_first:
                packets[lane] = head_size, head_size + body_size, bytearray()
            head_size, whole_size, packet = packets[lane]
            packet += piece
            if len(packet) == whole_size:
                self._take_packet(pb.Frame.FromString(bytes(packet[:head_size])), bytes(packet[head_size:]))

    def _take_packet(self, frame, body):
        self._their_stamp = frame.stamp or self._their_stamp
        echoes = {"stamp": next(self._numbers), "echo": self._their_stamp, "direct_echo": self._their_stamp}
        rpc = frame.rpc if frame.HasField("rpc") else None
        method = rpc and rpc.DESCRIPTOR.fields_by_name["method"].enum_type.values_by_number[rpc.method].name
        if frame.HasField("probe_reply"):
            self._their_incarnation = frame.incarnation
        elif rpc and rpc.kind == rpc.RESPONSE:
            self._responses[rpc.call] = None if rpc.HasField("error") else body
        elif frame.HasField("probe") and self._handlers is not None:
            self.send_frame(probe_reply=frame.probe, **echoes)
        elif rpc and rpc.kind == rpc.REQUEST and method in (self._handlers or {}):
            self.send_frame(self._handlers[method](body), rpc={"kind": "RESPONSE", "call": rpc.call, "attempt": 1},
                            **echoes)
        else:
            self.received.put((frame, body))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._closing = True
        self._thread.join()


def tree_request(target, question):
    """Puts a question to one server, for a method that is served down a tree."""
    return pb.TreeRequest(question=question.SerializeToString(), nodes=[{"server": server_id(target)}])


def tree_response(answer):
    """What a handler returns for a method that is served down a tree, such as METHOD_POLL."""
    parts = pb.TreeResponse(has_answer=True).SerializeToString(), _as_bytes(answer)
    return b"".join(FIELD_LENGTH.pack(len(part)) + part for part in parts)


@contextlib.contextmanager
def links_to(labs, targets=HONEST, name=HOSTILE, handlers=None):
    """Gives {target: HostileMember}."""
    with contextlib.ExitStack() as stack:
        links = {target: stack.enter_context(HostileMember(labs, name, target, handlers)) for target in targets}
        for link in links.values():
            link.share_calls_with(links[targets[0]])
        yield links


# ---- The pool, and what must hold after the attack ----

@contextlib.contextmanager
def pool_with_hostile_lab(folder, enrolled, *submit_flags, ic=IC):
    """A Consortium of the HONEST servers, with a run that has some kept steps, and credentials for HOSTILE.

    If `enrolled`, they are those of a member whose server has been killed. Otherwise they come from an invitation
    alone. The invitation is x.invitation in the folder."""
    names = [*HONEST, HOSTILE] if enrolled else list(HONEST)
    with Consortium(folder, HONEST[:3]) as labs:
        for name in names:
            labs.start(name, labs.invite(name), *(["--found"] if name == names[0] else []))
        labs.wait_for_members(*names)
        if enrolled:
            labs.servers.pop(HOSTILE).kill()
        else:
            mint_credentials(labs, HOSTILE, labs.invite(HOSTILE))
        labs.operate("submit", "--ic", ic, "--keep-every", KEEP_EVERY, *submit_flags)
        labs.advance(KEEP_EVERY + 5)
        yield labs


def revoke_and_require_recovery(labs, *revoke_flags, lab=HOSTILE, ic=IC):
    """Revokes the lab, and then requires a whole pool, with no restart and no other command."""
    labs.operate("revoke", "lab", lab, *revoke_flags)
    require_whole_pool(labs, ic=ic)


def require_whole_pool(labs, honest=HONEST, ic=IC):
    """Every honest server works, the run advances, every digest is the true one, and every kept step can be read."""
    assert [name for name in honest if not labs.servers[name].alive()] == [], "these servers have exited"
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: labs.states() == dict.fromkeys(honest, "working"), "all to work", RECOVERY_TIMEOUT_S)
    assert labs.states() == dict.fromkeys(honest, "working"), f"the servers are {labs.states()}"
    goal = (labs.status()["step"] or 0) + 10
    wait_until(lambda: (labs.status().get("step") or 0) >= goal, "the run to advance", RECOVERY_TIMEOUT_S)
    for name in honest:
        wait_until(lambda name=name: labs.request_succeeds(name, "/v1/steps/latest/sums"), f"{name} to answer a query",
                   RECOVERY_TIMEOUT_S)

    newest = labs.status()["step"]
    history = get_json(labs, "/v1/history?from=0")["commits"]
    shown = [*labs.seen.items(), *((commit["step"], commit["digest"]) for commit in history)]
    true_digests = evolve_digests(ic, max(step for step, _ in shown))
    assert [step for step, digest in shown if digest != true_digests[step]] == [], "these steps have wrong digests"
    for step in range(0, newest + 1, KEEP_EVERY):
        _require_step(labs, honest[step // KEEP_EVERY % len(honest)], step, true_digests[step])


def digest_of_snapshot(folder, step):
    """Gathers the files of a scheduled snapshot from the servers' folders, and reads them."""
    with tempfile.TemporaryDirectory() as gathered:
        for file in folder.glob(f"*/snapshots/*/snapshot_{step:06}.*.hdf5"):
            shutil.copy(file, gathered)
        return evolve_digests(Path(gathered) / f"snapshot_{step:06}.0.hdf5", 0)[0]


def _require_step(labs, server, step, digest):
    """A download and a query read different files, so both are checked."""
    def query():
        answer = labs.request(server, f"/v1/steps/{step}/particles?format=npz")
        assert answer.status in (200, 429, 503), f"step {step} gave {answer.status}: {answer.body}"
        return answer.status == 200 and answer.body

    particles = as_snapshot(np.load(io.BytesIO(wait_until(query, f"step {step}", RECOVERY_TIMEOUT_S))))
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder) / "step.hdf5"
        driftwell("export", "--from", labs.servers[server].url, "--step", step, "--out", out,
                  env={"DRIFTWELL_TOKEN": labs.token})
        assert evolve_digests(out, 0) == [digest], f"step {step} is wrong"
        assert_same(particles, read_hdf5(out))


def drop_holds(config, *run_ids):
    """Forges a configuration in which no step of these runs is wanted, or none of any run."""
    dropped = set(run_ids or (run.id for run in config.runs))
    before = pb.Retention.FromString(config.retention.SerializeToString())
    slots = {each.run: each for each in before.slots} | {run: pb.Slots(run=run, end=0) for run in dropped}
    config.retention.ClearField("holds")
    config.retention.ClearField("slots")
    config.retention.holds.extend(hold for hold in before.holds if hold.run not in dropped)
    config.retention.slots.extend(slots[run] for run in sorted(slots))
