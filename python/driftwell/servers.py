"""HTTP to a pool: any server can answer, so a request goes on until one has answered it whole."""

import concurrent.futures
import contextlib
import functools
import http.client
import io
import ipaddress
import json
import math
import os
import random
import ssl
import threading
import time
import weakref
from pathlib import Path
from typing import Any, Callable
from urllib.parse import quote, urlsplit

import numpy as np
import requests
import urllib3
from tqdm.auto import tqdm

from .errors import BadRequest, DriftwellError, Unavailable, error_for, warn_of_doubt
from .quantities import without_unit

CONNECT_TIMEOUT_S = 3
# The silence after which another server is asked. It doubles if the first is alive, since then the query is slow.
FIRST_SILENCE_S = 15
CATALOGUE_SILENCE_S = 240  # To hang up would throw the work away, so a server that is alive is waited for.
GRAVITY_SILENCE_S = 86_400  # Potentials and fields are computed in the idle time of a busy pool.
GRAVITY_ROUTES = "/field", "/rotation-curve", "/expansion", "/force-check"
CROWDED_S = 12  # A crowded server may let a new connection wait for 10 s.
SIGN_OF_LIFE_S = 3
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.1, 3
SERVERS_BEFORE_A_PAUSE = 3
KNOWN_WAY_EVERY = 3  # Of the attempts. It goes to an address that was given or has answered, as no other may be in reach.
LEARN_EVERY_S = 10  # While queries are made. Servers join and leave during a long script.
PIECE_BYTES = 1 << 18
SMALL_BODY_BYTES = 1 << 14
PROGRESS_AFTER_S = 2
CURRENT = {"current": 1}
REVOKED = "its certificate has been revoked"


class _TryAgain(Exception):
    def __init__(self, why, retry_after_s=0):
        super().__init__(why)
        self.retry_after_s = retry_after_s


class BeingRecomputed(Exception):
    """The step cannot be read until the pool has recomputed it."""


class NotWholeYet(Exception):
    """A series has only `done` of its rows. If it `is_blocked`, its run has ended too soon."""

    def __init__(self, why: str, done: int, is_blocked: bool) -> None:
        super().__init__(why)
        self.done, self.is_blocked = done, is_blocked


class _Response(http.client.HTTPResponse):
    """Skips any number of signs of life. Current releases of Python give up at the hundredth, which comes after 200 s."""

    def _read_status(self) -> Any:
        while (line := super()._read_status())[1] == http.client.CONTINUE:  # type: ignore[misc]
            http.client.parse_headers(self.fp)
        return line


@functools.cache
def _patient(connection: type) -> type:
    if getattr(connection, "response_class", None) is _Response:
        return connection
    return type(connection.__name__, (connection,), {"response_class": _Response})


class _Patient(requests.adapters.HTTPAdapter):
    def cert_verify(self, conn: Any, *arguments: Any) -> None:
        """`requests` calls this before each request, also over plain HTTP."""
        super().cert_verify(conn, *arguments)  # type: ignore[no-untyped-call]
        conn.ConnectionCls = _patient(conn.ConnectionCls)


class _RefusingRevoked(requests.adapters.HTTPAdapter):
    """Sends nothing to a lab or a server that is listed beside the pool's certificate, as `driftwell revoke` does it."""

    def __init__(self, ca):
        class Connection(urllib3.connection.HTTPSConnection):
            response_class = _Response

            def connect(self):
                super().connect()
                certificate = self.sock.getpeercert()
                # In a tunnel, `host` and `port` are the proxy's.
                host, port = (self._tunnel_host, self._tunnel_port) if self._tunnel_host else (self.host, self.port)
                host = host.rstrip(".")  # As urllib3 does with `host`.
                if _is_revoked(certificate, host, port, Path(f"{ca}.revoked")):
                    self.close()
                    raise ssl.SSLError(REVOKED)
                if certificate and not _lists_host(certificate, host):
                    self.close()
                    raise ssl.SSLError("its certificate lists no hosts")

        super().__init__()
        self._connection = Connection

    def cert_verify(self, conn, *arguments):
        super().cert_verify(conn, *arguments)
        conn.ConnectionCls = self._connection


def _lists_host(certificate, host):
    """Otherwise TLS has gone by the common name, to which a lab's `--hosts` do not apply if it has no dot."""
    is_address = ":" in host or host.replace(".", "").isdigit()
    return ("IP Address" if is_address else "DNS") in dict(certificate.get("subjectAltName", ()))


def _is_revoked(certificate, host, port, revocations):
    if not revocations.exists():
        return False

    def values(name, field):
        return [value for part in certificate[name] for key, value in part if key == field]

    listed = revocations.read_text().splitlines()
    # A lab writes the issuer's name itself, and TLS accepts it in any case and with spaces around it.
    labs = {f"lab {lab.strip().lower()}" for lab in values("issuer", "organizationName")}
    servers = {f"server {name}" for name in values("subject", "commonName")}
    host = host.strip("[]").lower()
    places = host, f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    deadlines = [int(text) for text in values("issuer", "description") if text.strip().isdigit()]
    # An invitation that was written before the revocation has ended with it.
    deadlines += [int(text) // 10**6 + 1 for text in values("issuer", "dnQualifier") if text.strip().isdigit()]

    def is_about_this_host(line):
        words = line.lower().split()
        return (len(words) > 3 and words[0] == "host" and words[1] in places and f"lab {words[2]}" in labs
                and any(deadline <= int(words[3]) for deadline in deadlines))

    return any(line.lower() in labs or line in servers or is_about_this_host(line) for line in listed)


def _is_loopback(url):
    host = urlsplit(url).hostname
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def decoded(value):
    """Bytes are text, and not a list of small numbers. Anything else stays as it is."""
    return value.decode(errors="replace") if isinstance(value, (bytes, bytearray)) else value


def _as_text(value):
    """A parameter as the API spells it. Lists may nest, so a sphere can be (centre, radius)."""
    value = without_unit(decoded(value))
    if isinstance(value, (bool, np.bool_)):
        return "true" if value else "false"
    if isinstance(value, str) or not np.iterable(value):
        return str(value)
    return ",".join(map(_as_text, value))


def _complaint(response):
    try:
        return json.loads(response.content)["error"]
    except (ValueError, KeyError, TypeError):
        return f"{response.url} gave HTTP status {response.status_code}; is it a Driftwell server?"


class ForkSafeLock:
    """A lock that a forked child finds open, even if another thread of its parent held it."""

    _all = weakref.WeakSet()

    def __init__(self):
        self._lock = threading.Lock()
        self._all.add(self)

    def __enter__(self):
        self._lock.acquire()

    def __exit__(self, *_):
        self._lock.release()

    @classmethod
    def renew_all(cls):
        for lock in cls._all:
            lock._lock = threading.Lock()


class _Bar(tqdm):
    """tqdm's own lock is shared between forked processes, so one that is ended while it holds that blocks the rest."""

    monitor_interval = 0

    @classmethod
    def renew_lock(cls) -> None:
        cls.set_lock(threading.RLock())


_Bar.renew_lock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_Bar.renew_lock)
    os.register_at_fork(after_in_child=ForkSafeLock.renew_all)


class Servers:
    """The addresses of one pool. Threads may share it, and so may forked processes."""

    def __init__(self, urls, token, ca, patience_s, progress):
        self._urls = list(urls)  # The first is the one to ask.
        self._given = tuple(urls)
        self._known_ways = set(urls)  # Those that were given, or have answered.
        self._without_signs = set()  # Those through which no sign of life comes, as behind a reverse proxy.
        self._members = set()  # The URLs that the last status listed.
        self._learn_again_at = math.inf
        self._token = token
        self._verify = str(ca) if ca else True
        self.patience_s = patience_s
        self._progress = progress
        self._has_answered = False
        self._lock = ForkSafeLock()
        self._thread = threading.local()

    @property
    def url(self):
        with self._lock:
            return self._urls[0]

    def progress_bar(self, **options):
        """A tqdm bar, which shows only if the work takes a while."""
        return _Bar(delay=PROGRESS_AFTER_S, leave=False, disable=not self._progress, **options)

    def learn(self, urls):
        """Adds servers to fall back on, except where the token would go unencrypted or to the wrong machine.
        Those that have left the pool are forgotten, since they may have been revoked."""
        scheme, is_local = urlsplit(self.url).scheme, _is_loopback(self.url)
        usable = {url.rstrip("/") for url in urls if urlsplit(url).scheme == scheme and (is_local or not _is_loopback(url))
                  and self._is_safe(url)}
        with self._lock:
            self._learn_again_at = time.monotonic() + LEARN_EVERY_S
            gone, self._members = self._members - usable, usable
            self._urls = [url for url in self._urls if url not in gone] or ([] if usable else self._urls)
            new = list(usable.difference(self._urls))
            self._urls += random.sample(new, len(new))  # So that a dead server's clients spread out.

    def _is_safe(self, url: str) -> bool:
        """A member chooses its own URL. It gets the token in clear only if the user's own way to the pool is plain too,
        and is also on loopback or also off it."""
        return urlsplit(url).scheme == "https" or any(
            urlsplit(given).scheme == "http" and _is_loopback(given) == _is_loopback(url) for given in self._given)

    def fetch(self, file, path, parameters=None, method="GET", body=None, server=None, waits_for_step=True, once=False):
        """Leaves a whole answer in `file`, rewound, and returns its headers. With `server`, asks that one alone. A step
        that is being recomputed is waited for, unless `waits_for_step` is false, which raises BeingRecomputed."""
        if server and not self._is_safe(server):
            raise Unavailable(f"the token is not sent to {server}, which does not use https: tell the pool's operator")
        query = {name: _as_text(value) for name, value in (parameters or {}).items() if value is not None}
        deadline = time.monotonic() + (0 if once else self.patience_s)
        silence_s, pause_s, failures = FIRST_SILENCE_S, FIRST_PAUSE_S, 0
        if path.endswith("/groups") or query.keys() & {"group", "debris", "not_group"}:
            silence_s = CATALOGUE_SILENCE_S
        if path.endswith(GRAVITY_ROUTES) or "potential" in query.get("fields", "").split(","):
            silence_s = GRAVITY_SILENCE_S
        last_refusal = None  # It may say what the pool waits for, which is worth more than a dead server's silence.
        hung, untrusted = set(), set()
        # One hung server's silence may outlast the patience, and says nothing about the others.
        fewest_attempts = 1 if once or server else min(SERVERS_BEFORE_A_PAUSE, len(self._urls))
        while True:
            url, asked_pause_s = server or self.url, 0
            self._thread.receiving_s = 0
            try:
                if hung and not self._is_alive(url):  # Servers often hang together.
                    raise requests.Timeout()
                headers = self._attempt(file, method, url + path, query, body,
                                        GRAVITY_SILENCE_S if url in self._without_signs else silence_s)
                if time.monotonic() >= self._learn_again_at:
                    self._learn_again_at = time.monotonic() + LEARN_EVERY_S
                    self._ask_for_members(url)
                return headers
            except BeingRecomputed as refusal:
                if not waits_for_step:
                    raise
                why = str(refusal)
                last_refusal = url, why
            except _TryAgain as refusal:
                why, asked_pause_s = str(refusal), refusal.retry_after_s
                last_refusal = url, why
                if not self._members and time.monotonic() < deadline:
                    self._ask_for_members(url)
            except requests.ReadTimeout:
                why = f"it was silent for {silence_s} s"
                if self._is_alive(url):
                    silence_s *= 2
                else:
                    self._note_hang(url, hung)
            except requests.RequestException as error:
                why = self._explain(error, url, untrusted)
                if isinstance(error, requests.Timeout):
                    self._note_hang(url, hung)
            failures += 1
            deadline += 0 if once else self._thread.receiving_s  # Patience is for the time without progress.
            self._move_on(url, to_known_way=failures % KNOWN_WAY_EVERY == 0)
            if time.monotonic() >= deadline and failures >= fewest_attempts:
                url, why = last_refusal or (url, why)
                if not self._has_answered:
                    raise Unavailable(f"cannot reach {url} in {self.patience_s} s: {why}")
                raise Unavailable(f"no answer in {self.patience_s} s and {failures} attempts; at {url}: {why}")
            is_pause_due = asked_pause_s or failures % min(SERVERS_BEFORE_A_PAUSE, len(self._urls)) == 0
            if is_pause_due and time.monotonic() < deadline:
                time.sleep(max(asked_pause_s, pause_s) * random.uniform(1, 1.5))
                pause_s = min(2 * pause_s, LONGEST_PAUSE_S)

    def _ask_for_members(self, url):
        """It tries once. A server that has just been cut off refuses all else, but gives the status that it last knew."""
        file = io.BytesIO()
        with contextlib.suppress(_TryAgain, BeingRecomputed, DriftwellError, requests.RequestException, ValueError):
            self._attempt(file, "GET", url + "/v1/status", {}, None, SIGN_OF_LIFE_S)
            if members := json.load(file).get("servers"):
                self.learn(server["url"] for server in members)

    def _is_alive(self, url, wait_s=None):
        """False if it is silent. A server that refuses the connection costs no time."""
        try:
            self._session().get(url + "/", verify=self._verify, stream=True, allow_redirects=False,
                                timeout=wait_s or SIGN_OF_LIFE_S).close()
        except requests.RequestException as error:
            return not isinstance(error, requests.Timeout)
        return True

    def _note_hang(self, url, hung):
        """The addresses that were given are often those of one lab, so the rest get a random order."""
        if not hung and self._has_answered:
            with self._lock:
                self._urls[1:] = random.sample(self._urls[1:], len(self._urls) - 1)
        hung.add(url)

    def _explain(self, error, url, untrusted):
        """Says why an attempt failed. If every address has shown a refused certificate, waiting will not help."""
        if REVOKED in str(error):
            why = REVOKED + ": ask the pool's operator for the URL of another server"
        elif "doesn't match" in str(error) or "certificate is not valid for" in str(error):
            why = "its certificate is not for that host: a new server gets one when the operator runs `driftwell status`"
        elif "CERTIFICATE_VERIFY_FAILED" in str(error):
            why = "its certificate is not trusted: give the pool's pool.pem as ca=, or in DRIFTWELL_CA"
        elif isinstance(error, requests.exceptions.SSLError):
            why = f"TLS failed, so check the address and whether it starts with http:// ({error})"
        elif isinstance(error, requests.Timeout):
            why = "it does not answer"
        else:
            why = "the connection was refused or broken"
        if REVOKED in str(error) or "CERTIFICATE_VERIFY_FAILED" in str(error):
            untrusted.add(url)
        if not self._has_answered and untrusted.issuperset(self._urls):
            raise Unavailable(f"cannot reach {url}: {why}") from None
        return why

    def _move_on(self, failed: str, to_known_way: bool = False) -> None:
        with self._lock:
            if self._urls[0] != failed:
                return
            self._urls.append(self._urls.pop(0))
            if to_known_way and (known := next(filter(self._known_ways.__contains__, self._urls[:-1]), None)):
                self._urls.remove(known)
                self._urls.insert(0, known)

    def _session(self):
        # A forked child inherits its parent's connections, on which it would read answers that are meant for others.
        if getattr(self._thread, "process", None) != os.getpid():
            self._thread.session, self._thread.process = requests.Session(), os.getpid()
            self._thread.session.trust_env = not _is_loopback(self.url)  # A proxy's loopback is not ours.
            self._thread.session.mount("http://", _Patient())
            self._thread.session.mount("https://", _Patient() if self._verify is True else _RefusingRevoked(self._verify))
        return self._thread.session

    def _while_alive(self, url: str, work: Callable[[], Any], give_up: Callable[[Any], None]) -> Any:
        """Does `work` in a thread, and raises Timeout if the server hangs meanwhile. `give_up` gets a late result."""
        outcome: concurrent.futures.Future[Any] = concurrent.futures.Future()

        def run() -> None:
            try:
                outcome.set_result(work())
            except BaseException as error:
                outcome.set_exception(error)

        threading.Thread(target=run, name="driftwell request", daemon=True).start()
        try:
            while not concurrent.futures.wait([outcome], FIRST_SILENCE_S).done:
                if not self._is_alive(url, CROWDED_S) and not outcome.done():
                    raise requests.Timeout()
        except BaseException:
            outcome.add_done_callback(lambda late: late.exception() or give_up(late.result()))
            raise
        return outcome.result()

    def _send(self, method: str, url: str, query: dict[str, str], body: Any, silence_s: float) -> Any:
        """Returns once the header has come. A redirection is not followed, since that would drop the body."""
        session = self._session()

        # As `auth`, and not as a header, which an entry in ~/.netrc would replace.
        def authorise(request: Any) -> Any:
            request.headers["Authorization"] = f"Bearer {self._token}"
            request.headers["Prefer"] = "progress"  # A server that is at work then says so, and that ends a silence.
            return request

        # The time for connecting also limits each write. A file is written in pieces, and a string at once.
        is_large = body is not None and len(body) > SMALL_BODY_BYTES
        data = io.BytesIO(body.encode()) if is_large else body
        timeout = FIRST_SILENCE_S if is_large else CONNECT_TIMEOUT_S, silence_s

        def send() -> Any:
            return session.request(method, url, params=query, data=data, auth=authorise, verify=self._verify,
                                   stream=True, allow_redirects=False, timeout=timeout)

        if silence_s < CATALOGUE_SILENCE_S:
            return send()
        response = self._while_alive(url.partition("/v1/")[0], send, requests.Response.close)
        if open_socket := getattr(response.raw.connection, "sock", None):  # Nobody looks for signs of life from here on.
            open_socket.settimeout(CATALOGUE_SILENCE_S)
        return response

    def _attempt(self, file, method, url, query, body, silence_s):
        with self._send(method, url, query, body, silence_s) as response:
            if response.is_redirect:
                raise BadRequest(f"{url} redirects to {response.headers['Location']}: connect to that server instead")
            self._has_answered = True
            self._known_ways.add(server := url.partition("/v1/")[0])
            if response.headers.get("Driftwell-Progress") == "none":
                self._without_signs.add(server)
            if "Driftwell-Replay" in response.headers:
                raise BeingRecomputed(_complaint(response))
            if stage := response.headers.get("Driftwell-Series"):
                done = int(response.headers["Driftwell-Rows"].partition("/")[0])
                has_ended = stage == "blocked" and "Driftwell-Paused" not in response.headers
                raise NotWholeYet(_complaint(response), done, has_ended)
            if response.status_code == 429 or response.status_code >= 500:
                retry_after = response.headers.get("Retry-After", "")
                raise _TryAgain(_complaint(response), int(retry_after) if retry_after.isdigit() else 0)
            if response.status_code not in (200, 202):
                raise error_for(response.status_code, _complaint(response))
            self._download(response, file)
            if "Driftwell-Warning" in response.headers:
                warn_of_doubt(response.headers["Driftwell-Warning"])
            return response.headers

    def _download(self, response, file):
        length = response.headers.get("Content-Length", "")
        promised = int(length) if length.isdigit() else None
        # A server always gives one or the other, but http.client takes a header that was cut off for a whole one.
        if promised is None and not response.raw.chunked:
            raise _TryAgain("the answer was cut off")
        file.seek(0)
        file.truncate()
        began = time.monotonic()
        with self.progress_bar(total=promised, unit="B", unit_scale=True,
                               desc=urlsplit(response.url).path.rpartition("/")[2]) as bar:
            for piece in response.iter_content(PIECE_BYTES):
                bar.update(file.write(piece))
                self._thread.receiving_s = time.monotonic() - began
        if promised is not None and response.raw.tell() != promised:
            raise _TryAgain("the answer was cut off")
        file.seek(0)


class RunRoutes:
    """The routes about one run. From the first answer on they use its ID, so that they never turn to another run."""

    def __init__(self, servers, run=None):
        """`run` is a name or an ID, or None for the default run."""
        if run in (".", ".."):
            raise BadRequest(f"a URL cannot name the run {run!r}, so give its ID")
        self.pool = servers
        self.name, self.id = run, None
        self.awaits_run = False  # Whether the pool had no default run when it was last asked.

    @property
    def url(self):
        return self.pool.url

    def fetch(self, file, route, *request, **options):
        if self.id is None and self.awaits_run and request[:1] != (CURRENT,):
            self.fetch(io.BytesIO(), "status", CURRENT)  # Or a retry of the request could be about a later run.
        run = self.id or self.name
        path = f"/v1/runs/{quote(run, safe='')}/{route}" if run else f"/v1/{route}"
        headers = self.pool.fetch(file, path, *request, **options)
        if self.id is None and "Driftwell-Run-Id" in headers:
            self.name, self.id = headers["Driftwell-Run"], headers["Driftwell-Run-Id"]
        return headers


def parse_address(address):
    """Splits "URL" or a page's "URL/#token=..." into the URL, and the token or None."""
    parts = urlsplit(address)
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise DriftwellError(f"{address.partition('#')[0]!r} is not a pool's URL, such as https://host:7403")
    token = parts.fragment.removeprefix("token=") if parts.fragment.startswith("token=") else None
    return f"{parts.scheme}://{parts.netloc}{parts.path.rstrip('/')}", token
