"""A server or a lab that is away holds up no upload, listing or export, and hides no snapshot."""

import contextlib
import json
import signal
import socket
import socketserver
import struct
import threading

from support.consortium import HTTP_PORT, Consortium
from support.pool import ask
from support.program import driftwell, evolve_digests, wait_until
from support.stored_steps import get_json, pool_of, wait_for_step

IC = "plummer:n=2000,seed=7"


def test_an_upload_waits_for_no_dark_server(tmp_path):
    driftwell("evolve", "--ic", IC, "--steps", 0, "--out", tmp_path / "ic.hdf5")
    with pool_of(tmp_path, "abcde") as labs:
        for name in "ad":  # The first is the seed that commands ask first.
            labs.servers[name].signal(signal.SIGSTOP)
        done = driftwell("submit", "--pool", labs.pool, "--ic", tmp_path / "ic.hdf5", "--steps", 1,
                         "--scratch", tmp_path, timeout_s=55)  # Each used to cost a minute.
        assert "passing over" not in done.stderr
        for name in "ad":
            labs.servers.pop(name).kill()
        assert wait_for_step(labs, 1)["digest"] == evolve_digests(tmp_path / "ic.hdf5", 1)[1]


def test_snapshots_outlast_the_crash_of_a_lab_and_then_of_another_server(reference, tmp_path):
    def whole_steps(listing):
        return {int(file["name"][9:15]) for file in listing["files"]}

    def labs_with(name):
        return {server.lab for server in labs.servers.values() if list(server.dir.glob(f"snapshots/*/{name}"))}

    with Consortium(tmp_path, "abc") as labs:
        invitations = {lab: labs.invite(lab) for lab in ("north", "south", "east", "west")}
        for name, lab in zip("abcde", [*invitations, "west"]):
            labs.start(name, invitations[lab], *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcde")
        labs.operate("submit", "--ic", IC, "--steps", 4, "--snapshot-every", 2, "--keep-every", 2, "--balance", "fixed")
        wait_for_step(labs, 4)
        wait_until(lambda: not get_json(labs, "/v1/snapshots")["pending"], "the snapshots")
        written = {file.name: file.read_bytes() for file in tmp_path.glob("*/snapshots/*/snapshot_*.hdf5")}

        def require_the_same_files():
            def listing():
                return whole_steps(listed := get_json(labs, "/v1/snapshots")) == {0, 2, 4} and listed
            files = wait_until(listing, "a whole listing", 30)["files"]
            assert {file["name"]: ask(file["url"], labs.token, None, 60).body for file in files} == written

        for name in "de":
            labs.servers.pop(name).kill()
        require_the_same_files()
        for name in "de":
            labs.operate("remove", name)
        wait_until(lambda: all(len(labs_with(name)) >= 2 for name in written), "new second copies")
        labs.servers.pop("c").kill()
        require_the_same_files()
    for name, content in written.items():
        (tmp_path / name).write_bytes(content)
    assert evolve_digests(tmp_path / "snapshot_000004.0.hdf5", 0) == [reference(IC, 4)[4]]


@contextlib.contextmanager
def dying_relay(host, after_bytes):
    """Gives a URL that leads to the server, until that many bytes have come back."""
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((host, HTTP_PORT)) as server:
                server.sendall(self.request.recv(1 << 16).replace(b"\r\n\r\n", b"\r\nConnection: close\r\n\r\n"))
                while relay.left > 0 and (piece := server.recv(min(relay.left, 1 << 16))):
                    relay.left -= len(piece)
                    self.request.sendall(piece)

    with socketserver.TCPServer((host, 0), Handler) as relay:
        relay.left = after_bytes
        threading.Thread(target=relay.serve_forever, args=[0.02], daemon=True).start()
        yield f"http://{host}:{relay.server_address[1]}"
        relay.shutdown()


def frames_of(body):
    at = 0
    while at < len(body):
        (size,) = struct.unpack_from("<Q", body, at)
        yield body[at + 8:(at := at + 8 + size)]


def test_an_export_goes_on_from_where_its_server_died(tmp_path):
    with pool_of(tmp_path, "abc", "--query-share", 1) as labs:
        labs.operate("submit", "--ic", "plummer:n=8e5", "--steps", 0)
        digest = wait_for_step(labs, 0)["digest"]

        def download(name, bookmark):
            path = f"/v1/steps/0/download?bookmark={bookmark}"
            return wait_until(lambda: (got := labs.signed_request(name, path)).status not in (429, 503) and got, path)

        whole = download("a", 0).body
        bookmarks = [int.from_bytes(frame, "little") for frame in frames_of(whole) if len(frame) == 8]
        assert len(bookmarks) == 2 and len(download("b", bookmarks[0]).body) < len(whole) / 2
        assert "other slices" in json.loads(download("b", bookmarks[0] ^ 1).body)["error"]

        with dying_relay(labs.host("a"), int(0.95 * len(whole))) as url:
            done = driftwell("export", "--from", url, "--out", tmp_path / "out.hdf5",
                             env={"DRIFTWELL_TOKEN": labs.token})
        assert "going on through another server" in done.stderr
        assert "after 0 particles" not in done.stderr and "begins again" not in done.stderr
    assert evolve_digests(tmp_path / "out.hdf5", 0) == [digest]
