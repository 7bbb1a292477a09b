"""An HTTP server on loopback that answers as it is told, for what a real pool would not do on cue."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.pool import Answer


def json_answer(value, status=200, **headers):
    return Answer(status, {name.replace("_", "-"): text for name, text in headers.items()}, json.dumps(value).encode())


@contextlib.contextmanager
def stand_in(respond, port=0):
    """Gives the URL of a server that calls `respond(target)` for an Answer, and hangs up after sending it."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            answer = respond(self.path)
            with contextlib.suppress(ConnectionError):
                self.send_response(answer.status)
                for name, value in {"Content-Length": len(answer.body), **answer.headers}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(answer.body)

        do_POST = do_DELETE = do_HEAD = do_GET

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
