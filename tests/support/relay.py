"""An HTTP proxy on loopback that holds or loses what passes between a command and a server."""

import contextlib
import os
import socket
import socketserver
import subprocess
import threading
from urllib.parse import urlsplit

from support.program import BINARY


@contextlib.contextmanager
def relay(url, handle):
    """Gives the proxy's URL. `handle(request, forward)` returns the bytes of the reply, after which the proxy hangs up.
    `forward()` sends the request to `url`, and returns its reply."""
    server = urlsplit(url)

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            lines = list(iter(lambda: self.rfile.readline().rstrip(b"\r\n"), b""))
            if not lines:
                return
            length = next((int(line[15:]) for line in lines if line.lower().startswith(b"content-length:")), 0)
            request = b"\r\n".join([*lines, b"Connection: close", b"", self.rfile.read(length)])

            def forward():
                with socket.create_connection((server.hostname, server.port)) as connection:
                    connection.sendall(request)
                    return connection.makefile("rb").read()

            with contextlib.suppress(OSError):
                self.wfile.write(handle(request, forward))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        proxy.daemon_threads, proxy.block_on_close = True, False
        threading.Thread(target=proxy.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()


def command_through(url, key, handle, command, *arguments):
    """Runs an operator's command through a relay to its end, and returns the CompletedProcess."""
    with relay(url, handle) as proxy:
        return subprocess.run([BINARY, command, "--pool", proxy, *map(str, arguments)], capture_output=True, text=True,
                              env={**os.environ, "DRIFTWELL_KEY": str(key)}, timeout=240)


def losing_first_reply(meanwhile):
    """A `handle` that loses the first success of a command, once `meanwhile()` is over. Later requests wait."""
    lock, errors, has_lost = threading.Lock(), [], []

    def handle(request, forward):
        with lock:
            reply = forward()
            if has_lost or not request.startswith(b"POST") or b" 200 " not in reply[:15]:
                return reply
            has_lost.append(True)
            try:
                meanwhile()
            except BaseException as error:
                errors.append(error)
            return b""

    def check():
        with lock:
            assert has_lost and not errors, errors

    handle.check = check
    return handle
