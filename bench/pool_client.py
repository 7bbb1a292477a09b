"""Talks to a live pool through its public commands and HTTP routes. It needs only the standard library."""

import concurrent.futures
import http.client
import json
import os
import secrets
import ssl
import subprocess
import time
import urllib.parse
from pathlib import Path

CONNECT_TIMEOUT_S = 3
NETWORK_ERRORS = (OSError, http.client.HTTPException)


class PoolError(Exception):
    """The pool did not do what the benchmark needs in order to go on."""


def target(path, parameters):
    """The request target for a path under /v1. A list becomes numbers with commas between them."""
    text = {name: ",".join(map(str, value)) if isinstance(value, list) else value for name, value in parameters.items()}
    return f"/v1/{path}?{urllib.parse.urlencode(text, safe=',')}".rstrip("?")


class Pool:
    """The operator's view of a pool. `folder` is the operator's folder, or the folder of a `driftwell run`."""

    def __init__(self, program, folder, urls):
        self.program = str(program)
        self.folder = Path(folder)
        self.urls = list(urls)
        self.token = (self.folder / "token").read_text().strip()
        certificate = self.folder / "keys" / "pool.pem"
        self.certificate = str(certificate) if certificate.exists() else None
        self.tls = ssl.create_default_context(cafile=self.certificate)

    def command(self, *arguments, timeout_s=600):
        """Runs the program with the operator's token, and returns what it prints."""
        environment = os.environ | {"DRIFTWELL_TOKEN": self.token}
        if self.certificate:
            environment["DRIFTWELL_CA"] = self.certificate
        try:
            result = subprocess.run([self.program, *map(str, arguments)], env=environment, capture_output=True,
                                    text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            raise PoolError(f"`driftwell {arguments[0]}` did not end within {timeout_s} s") from None
        if result.returncode != 0:
            raise PoolError(f"`driftwell {arguments[0]}` failed: {result.stderr.strip()[-500:]}")
        return result.stdout

    def issue_tokens(self, count):
        prefix = f"researcher-{secrets.token_hex(3)}"

        def issue(number):
            return self.command("token", f"{prefix}-{number}", "--pool", self.folder).strip()

        with concurrent.futures.ThreadPoolExecutor(8) as threads:
            return list(threads.map(issue, range(count)))


class Connection:
    """One user's connection to one server of the pool. Only one thread may use it at a time."""

    def __init__(self, pool, token=None, server=0):
        self.pool = pool
        self.token = token or pool.token
        self.server = server
        self._http = None

    @property
    def url(self):
        return self.pool.urls[self.server % len(self.pool.urls)]

    def close(self):
        if self._http:
            self._http.close()
        self._http = None

    def move(self, distance=1):
        """Uses another server from now on."""
        self.close()
        self.server += distance

    def send(self, request_target, body, timeout_s):
        """Returns the response as soon as its headers have arrived, or raises one of NETWORK_ERRORS."""
        if self._http and self._http.sock:
            try:
                return self._exchange(request_target, body, timeout_s)
            except TimeoutError:
                raise
            except NETWORK_ERRORS:
                pass  # A server may close an idle connection. That is not a failure, so connect again.
        self.close()
        url = urllib.parse.urlsplit(self.url)
        if url.scheme == "https":
            self._http = http.client.HTTPSConnection(url.netloc, timeout=CONNECT_TIMEOUT_S, context=self.pool.tls)
        else:
            self._http = http.client.HTTPConnection(url.netloc, timeout=CONNECT_TIMEOUT_S)
        self._http.connect()
        return self._exchange(request_target, body, timeout_s)

    def _exchange(self, request_target, body, timeout_s):
        socket = self._http.sock
        socket.settimeout(timeout_s)
        method = "GET" if body is None else "POST"
        self._http.request(method, request_target, body, {"Authorization": f"Bearer {self.token}"})
        return self._http.getresponse()

    def fetch(self, path, parameters=None, body=None, patience_s=60, timeout_s=20):
        """Returns the headers and the body of an answer. It tries one server after another for `patience_s`."""
        deadline = time.monotonic() + patience_s
        while True:
            pause_s = 0.25
            try:
                response = self.send(target(path, parameters or {}), body, timeout_s)
                content = response.read()
                if response.status < 300:
                    return response.headers, content
                problem = f"{response.status} {content[:300].decode(errors='replace')}"
                pause_s = float(response.headers.get("Retry-After", pause_s))
            except NETWORK_ERRORS as error:
                problem = repr(error)
            self.move()
            if time.monotonic() + pause_s > deadline:
                raise PoolError(f"/v1/{path}: {problem}")
            time.sleep(pause_s)

    def json(self, path, parameters=None, **options):
        return json.loads(self.fetch(path, parameters, **options)[1])
