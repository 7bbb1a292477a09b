"""Ports and loopback addresses that no other test can take, since this process holds them until it ends."""

import contextlib
import random
import socket

_held = []


def _hold(port):
    holder = socket.socket()
    _held.append(holder)
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("", port))
    return holder.getsockname()[1]


def reserve_port(following=0):
    """A port for a server to listen on, at any address, together with so many that follow it.

    The kernel hands out no port that is bound, but lets a server listen on it if both sockets have SO_REUSEADDR and
    ours does not listen."""
    while True:
        first = _hold(0)
        with contextlib.suppress(OSError):
            for offset in range(following):
                _hold(first + 1 + offset)
            return first


def reserve_block():
    """The first three numbers of 254 loopback addresses.

    Chance alone would not do: there are 65,000 blocks, and hundreds of pools each meet a dozen others. A socket with an
    abstract name is a lock that has the same reach as a loopback address."""
    chance = random.SystemRandom()
    lock = socket.socket(socket.AF_UNIX)
    _held.append(lock)
    while True:
        block = f"127.{chance.randrange(1, 255)}.{chance.randrange(256)}"
        with contextlib.suppress(OSError):
            lock.bind(f"\0driftwell-tests-{block}")
            return block
