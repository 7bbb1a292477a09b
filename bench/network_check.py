#!/usr/bin/python3
"""Checks the local working day's network against known answers. It needs root, and eight quiet cores for a minute.

It prints what it measured beside what it should be, and ends with status 1 if any figure is off.
"""

import argparse
import concurrent.futures
import contextlib
import math
import os
import socket
import statistics
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from day import network

ROUND_TRIP_MS = 30
SEGMENT_BYTES = 1448  # The data in a packet of 1,500 bytes, which takes 1,538 on the wire.
FULL_MBIT_S = 1000 * SEGMENT_BYTES / 1538
# Reno under random loss p sends 1.31 / sqrt(p) segments a round trip (Ott, Kemperman and Mathis, 1996).
RENO_FACTOR = 1.31


@contextlib.contextmanager
def labs(count: int, loss_percent: float, forwarder: Path, cores: Sequence[int]) -> Iterator[network.Network]:
    """Each lab is a site of its own."""
    links = [dict(sites=[one, other], round_trip_ms=ROUND_TRIP_MS, loss_percent=loss_percent)
             for one in range(count) for other in range(one)]
    net = network.Network(network.KINDS["ordinary"], [network.Host(site) for site in range(count)], links)
    with net.connected(forwarder, 1, cores):
        yield net


def connect(net: network.Network, sender: int, receiver: int) -> tuple[socket.socket, socket.socket]:
    net.enter(receiver)
    with socket.create_server((network.address(receiver), 0)) as listener:
        net.enter(sender)
        near = socket.create_connection(listener.getsockname())
        return near, listener.accept()[0]


def round_trips_ms(net: network.Network, count: int) -> list[float]:
    near, far = connect(net, 0, 1)
    times_ms = []
    with near, far:
        for _ in range(count):
            began = time.monotonic()
            near.send(b"?")
            far.send(far.recv(1))
            near.recv(1)
            times_ms.append(1000 * (time.monotonic() - began))
    return times_ms


def rates_mbit_s(net: network.Network, flows: Sequence[tuple[int, int]], settle_s: float,
                 seconds: float) -> list[float]:
    """The rate at which each flow's data arrives, once all have run for `settle_s`. Sets `net.figures`."""
    ends = [connect(net, *flow) for flow in flows]
    start = time.monotonic() + settle_s

    def send(near: socket.socket) -> None:
        block = bytes(1 << 20)
        with near, contextlib.suppress(ConnectionError):
            while True:
                near.sendall(block)

    def receive(far: socket.socket) -> float:
        room = bytearray(1 << 18)
        total = 0
        with far:
            while (size := far.recv_into(room, 0, socket.MSG_WAITALL)) and time.monotonic() < start + seconds:
                total += size if time.monotonic() > start else 0
        return 8e-6 * total / seconds

    with net.measured(), concurrent.futures.ThreadPoolExecutor(2 * len(flows)) as threads:
        for near, _ in ends:
            threads.submit(send, near)
        return list(threads.map(receive, [far for _, far in ends]))


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--forwarder", type=Path, default=network.FORWARDER)
    parser.add_argument("--cores", type=int, default=4, help="for the forwarder")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    forwarding = options.forwarder, cores[-options.cores:]
    os.sched_setaffinity(0, cores[:-options.cores] or cores)
    verdicts = []

    def compare(what: str, measured: float, known: float, tolerance: float) -> None:
        verdicts.append(abs(measured / known - 1) <= tolerance)
        print(f"{what:58}{measured:10.4g}, known {known:.4g}{'' if verdicts[-1] else ': OFF'}", flush=True)

    with labs(3, 0, *forwarding) as net:
        compare("Round trip, ms", statistics.median(round_trips_ms(net, 50)), ROUND_TRIP_MS, 0.03)
        for what, flows in (("out of", [(0, 1), (0, 2)]), ("into", [(1, 0), (2, 0)])):
            rates = rates_mbit_s(net, 4 * flows, 2, 4)
            compare(f"Eight flows {what} one lab, Mbit/s", sum(rates), FULL_MBIT_S, 0.03)

    # Each flow has links of its own. Their mean is steady sooner than one flow is.
    with labs(12, 0.01, *forwarding) as net:
        rates = rates_mbit_s(net, [(lab, (lab + 1) % 12) for lab in range(12)], 15, 25)
        reno_mbit_s = 8e-3 * SEGMENT_BYTES / ROUND_TRIP_MS * RENO_FACTOR / math.sqrt(1e-4)
        compare("One Reno flow at 0.01% loss, Mbit/s", statistics.mean(rates), reno_mbit_s, 0.15)
        compare("Packets lost, %", 100 * net.figures["lost"] / net.figures["sent"], 0.01, 0.2)
        print(network.describe(net.figures))

    with labs(12, 0.01, *forwarding) as net:
        rates = rates_mbit_s(net, [(lab, other) for lab in range(12) for other in range(12) if other != lab], 0, 10)
        print(f"Twelve labs that all send to each other carry {sum(rates):.0f} Mbit/s.")
        print(network.describe(net.figures))
    return all(verdicts)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
