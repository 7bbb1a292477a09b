"""Many connections that each repeat one request to a server, as fast as it answers.

One thread serves all of a flood's connections. With a thread for each, Python's own lock can keep any thread of the
process waiting for longer than a server waits for a request."""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import socket
import threading

import h11

from support.consortium import HTTP_PORT

FLOOD_ADDRESS = "127.0.0.2"  # Other users connect from 127.0.0.1.
SILENCE_S = 60  # A server that is silent for this long has failed the request.


@dataclasses.dataclass
class Flood:
    path: str  # {n} is a number that differs each time, so that no answer comes from a cache.
    connections: int  # To each server. Each sends its next request as soon as it has an answer, whatever that says.
    body: bytes | None = None
    token: str | None = None  # In place of the valid one.
    waits: bool = True  # If not, it closes each connection as soon as it has sent the request.


class Connection:
    """An HTTP connection that is opened when a request needs it."""

    def __init__(self, address: tuple[str, int]) -> None:
        self._address = address
        self._socket: socket.socket | None = None
        self._protocol = h11.Connection(h11.CLIENT)

    def close(self) -> None:
        if self._socket:
            self._socket.close()
        self._socket, self._protocol = None, h11.Connection(h11.CLIENT)

    async def send(self, path: str, token: str, body: bytes | None) -> None:
        loop = asyncio.get_running_loop()
        if self._socket is None:
            self._socket = socket.socket()
            self._socket.setblocking(False)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._socket.bind((FLOOD_ADDRESS, 0))
            async with asyncio.timeout(SILENCE_S):
                await loop.sock_connect(self._socket, self._address)
        headers = [("Host", self._address[0]), ("Authorization", f"Bearer {token}"),
                   ("Content-Length", str(len(body or b"")))]
        events = (h11.Request(method="GET" if body is None else "POST", target=path, headers=headers),
                  h11.Data(data=body or b""), h11.EndOfMessage())
        with contextlib.suppress(ConnectionError):  # The server may refuse before it has read the body.
            async with asyncio.timeout(SILENCE_S):
                await loop.sock_sendall(self._socket, b"".join(self._protocol.send(each) or b"" for each in events))

    async def receive(self) -> tuple[h11.Response, bytes]:
        """Reads the whole answer, and returns its head and the start of its body."""
        response, start = await self._next_event(), b""
        assert isinstance(response, h11.Response)
        while isinstance(event := await self._next_event(), h11.Data):
            start += event.data[:1000 - len(start)]
        if self._protocol.their_state is h11.DONE:
            self._protocol.start_next_cycle()
        else:
            self.close()
        return response, start

    async def _next_event(self) -> object:
        assert self._socket is not None
        while (event := self._protocol.next_event()) is h11.NEED_DATA:
            await asyncio.sleep(0)  # A connection that always has data would otherwise keep the others waiting.
            async with asyncio.timeout(SILENCE_S):
                self._protocol.receive_data(await asyncio.get_running_loop().sock_recv(self._socket, 1 << 20))
        return event


class Flooding:
    """Floods one server for the length of a `with`. `statuses` counts the answers, and the errors by name."""

    def __init__(self, flood: Flood, host: str, token: str) -> None:
        self.statuses: collections.Counter[int | str] = collections.Counter()
        self.retry_after: str | None = None  # Of the last refusal by the meter. Other limits give 429 too.
        self._flood, self._address = flood, (host, HTTP_PORT)
        self._token = token if flood.token is None else flood.token
        self._numbers = itertools.count(1)
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._run()), daemon=True)

    def __enter__(self) -> "Flooding":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_over.set()
        self._thread.join()

    async def _run(self) -> None:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._repeat()) for _ in range(self._flood.connections)]
            await asyncio.to_thread(self._is_over.wait)
            for task in tasks:
                task.cancel()

    async def _repeat(self) -> None:
        with contextlib.closing(Connection(self._address)) as connection:
            while not self._is_over.is_set():
                status = await self._ask(connection)
                self.statuses[status] += 1
                await asyncio.sleep(0)

    async def _ask(self, connection: Connection) -> int | str:
        try:
            await connection.send(self._flood.path.format(n=next(self._numbers)), self._token, self._flood.body)
            if not self._flood.waits:
                connection.close()
                return "hung up"
            response, start = await connection.receive()
        except (OSError, h11.RemoteProtocolError) as error:
            connection.close()
            return type(error).__name__
        if response.status_code == 429 and b"over its share" in start:
            self.retry_after = dict(response.headers)[b"retry-after"].decode()
        return response.status_code
