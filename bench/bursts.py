#!/usr/bin/python3
"""Times the bursts of a step over the local day's network, with the servers' real transport and no computing.

It needs root, and: cmake --build build --target day_forwarder burst_bench
"""

import argparse
import collections
import concurrent.futures
import contextlib
import dataclasses
import functools
import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import numpy

import network_check
from day import network

PROGRAM = network.FORWARDER.with_name("burst_bench")
FIRST_PORT = 7400
SERVERS_A_LAB = 2


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--warm-up-steps", type=int, default=10, help="these are not counted")
    parser.add_argument("--step-ms", type=int, default=1000)
    parser.add_argument("--cells-kb", type=int, default=400, help="to each other server")
    parser.add_argument("--record-kb", type=int, default=2000, help="to two other servers")
    parser.add_argument("--max-stripes", type=int, default=256, help="of a server; 0 leaves one connection to a peer")
    parser.add_argument("--network", choices=network.KINDS, default="ordinary")
    parser.add_argument("--lab-mbit-s", type=float)
    parser.add_argument("--loss-percent", type=float, default=0.01)
    parser.add_argument("--rival", action="store_true", help="another user of the first lab uploads all the time")
    return parser.parse_args()


def rival_mbit_s(net: network.Network, outside: int, after_s: float, ended: threading.Event) -> float:
    near, far = network_check.connect(net, 0, outside)

    def upload() -> None:
        with contextlib.suppress(OSError):
            while True:
                near.sendall(bytes(1 << 20))

    threading.Thread(target=upload, daemon=True).start()
    counts_from, received = time.monotonic() + after_s, 0
    with far:
        while not ended.is_set():
            size = len(far.recv(1 << 20))
            received += size * (time.monotonic() > counts_from)
    return 8e-6 * received / (time.monotonic() - counts_from)


def play(options: argparse.Namespace, net: network.Network, folder: Path) -> list[str]:
    addresses = [f"{network.address(index // SERVERS_A_LAB)}:{FIRST_PORT + index}" for index in range(options.servers)]
    subprocess.run([options.program, folder, "found"], check=True)
    servers = []
    for index in range(options.servers):
        command = [options.program, folder, index, options.steps, options.step_ms, options.cells_kb, options.record_kb,
                   options.max_stripes, *addresses]
        with open(folder / f"{index}.txt", "w") as output:
            servers.append(subprocess.Popen(list(map(str, command)), stdout=output,
                                            preexec_fn=functools.partial(net.enter, index // SERVERS_A_LAB)))
    for server in servers:
        server.wait()
    return [line for path in folder.glob("*.txt") for line in path.read_text().splitlines()]


def report(options: argparse.Namespace, lines: list[str]) -> None:
    values: dict[str, dict[int, list[float]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for kind, step, value in map(str.split, lines):
        values[kind][int(step)].append(float(value))
    for kind in ("cells", "record", "probe"):
        steps = [times for _, times in sorted(values[kind].items())][options.warm_up_steps:]
        median, slow = numpy.percentile(numpy.concatenate(steps), [50, 99])
        slowest = [max(times) for times in steps]
        thirds = " ".join(f"{part.mean():.0f}" for part in numpy.array_split(numpy.array(slowest), 3))
        print(f"{kind}: {sum(map(len, steps))} took {median:.0f} ms at the median and {slow:.0f} at the 99th "
              f"percentile; a step's slowest took {numpy.mean(slowest):.0f} (by thirds: {thirds})")
    stripes, cpu_ms, sent = (numpy.mean(values[kind][0]) for kind in ("stripes", "cpu", "bytes"))
    print(f"A server had {stripes:.0f} stripes, and took {cpu_ms / options.steps:.1f} ms of CPU and "
          f"{sent / options.steps / 1e6:.2f} MB a step.")


def main() -> None:
    options = parse_options()
    kind = network.KINDS[options.network]
    if options.lab_mbit_s is not None:
        kind = dataclasses.replace(kind, lab_mbit_s=options.lab_mbit_s)
    labs = -(-options.servers // SERVERS_A_LAB)
    links = [dict(sites=[one, other], round_trip_ms=20 + 10 * ((one + other) % 3), loss_percent=options.loss_percent)
             for one in range(labs + 1) for other in range(one)]
    net = network.Network(kind, [network.Host(site, is_lab=site < labs) for site in range(labs + 1)], links)
    ended = threading.Event()
    with (tempfile.TemporaryDirectory() as folder, concurrent.futures.ThreadPoolExecutor(1) as thread,
          net.connected(network.FORWARDER, 1, sorted(os.sched_getaffinity(0))[-2:]), net.measured()):
        step_s = options.step_ms / 1000
        rival = options.rival and thread.submit(rival_mbit_s, net, labs, options.warm_up_steps * step_s, ended)
        threading.Timer(options.steps * step_s, ended.set).start()
        lines = play(options, net, Path(folder))
        if rival:
            print(f"The other user sent {rival.result():.1f} Mbit/s.")
    report(options, lines)
    print(network.describe(net.figures))


if __name__ == "__main__":
    main()
