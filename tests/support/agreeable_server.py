"""A web server in the place of a member's, which only pretends to obey."""

import contextlib
import http.server
import ssl
import threading

from support.hostile import tls_context


@contextlib.contextmanager
def agreeable_server(labs, name, port, tls, context=None):
    """Says that every request has succeeded. `requests` lists their targets, and `credentials` their Authorization."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            server.requests.append(self.path)
            server.credentials.append(self.headers["Authorization"])
            self.send_response(200)
            self.send_header("Content-Length", 2)
            self.end_headers()
            self.wfile.write(b"{}")

        do_POST = do_GET

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer((labs.host(name), port), Handler) as server:
        server.requests, server.credentials = [], []
        if tls:
            server.socket = (context or tls_context(labs, name, ssl.PROTOCOL_TLS_SERVER)).wrap_socket(
                server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
