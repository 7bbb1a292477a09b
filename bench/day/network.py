"""A wide-area network on one machine. It needs root.

Each host is a network namespace whose only way out is a TUN device. Not every kernel has netem, so a program of our
own, bench/forwarder, carries the packets between the devices. journal/trials/an-ordinary-network.md has the reasons.
"""

import collections
import contextlib
import dataclasses
import fcntl
import ipaddress
import itertools
import json
import os
import struct
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from day import namespaces
from day.disk import shell

FORWARDER = Path(__file__).resolve().parents[2] / "build/bin/day_forwarder"
# From linux/if_tun.h. The device hands over runs of TCP segments without checksums, as the kernel does to a card.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x0001, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x01, 0x02
CONGESTION_CONTROL = Path("/proc/sys/net/ipv4/tcp_congestion_control")
LATE_MS = 2

# As in a plan: `sites`, `round_trip_ms` and `loss_percent`.
Link = dict[str, Any]
# What a network did in some time. See `_figures`.
Figures = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Kind:
    packet_bytes: int
    congestion_control: str | None  # None is the machine's own.
    lab_mbit_s: float  # Each way. Zero means no limit.
    queue_ms: float = 30  # The usual rule gives a router's queue one round trip.
    tcp_settings: Sequence[str] = ()  # Each NAME=VALUE, for /proc/sys/net/ipv4/tcp_NAME.


KINDS = {
    # Reno stands in for CUBIC, since it is the only loss-based control that every kernel allows in a namespace.
    "ordinary": Kind(1500, "reno", 1000),
    "large-packets": Kind(60000, None, 0),
}


@dataclasses.dataclass(frozen=True)
class Host:
    site: int
    is_lab: bool = True  # Other hosts have no limit on their rate.


def address(host: int) -> str:
    return f"10.1.{host}.1"


class Network:
    """Leaves this thread on the last host. Sites that no link joins, like the hosts of one site, have no delay."""

    def __init__(self, kind: Kind, hosts: Sequence[Host], links: Sequence[Link]) -> None:
        self.figures: Figures = {}
        self._kind = kind
        self._hosts = hosts
        self._links = {frozenset(link["sites"]): link for link in links}
        self._namespaces: list[int] = []
        self._devices: list[int] = []
        for host in range(len(hosts)):
            self._add_host(host)

    def _add_host(self, host: int) -> None:
        self._namespaces.append(namespaces.enter_new_network())
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        self._devices.append(device)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"uplink", IFF_TUN | IFF_NO_PI | IFF_VNET_HDR))
        fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
        if self._kind.congestion_control:
            CONGESTION_CONTROL.write_text(self._kind.congestion_control)
        for name, value in (setting.split("=") for setting in self._kind.tcp_settings):
            CONGESTION_CONTROL.with_name(f"tcp_{name}").write_text(value)
        shell("ip", "address", "add", f"{address(host)}/16", "dev", "uplink")
        shell("ip", "link", "set", "lo", "mtu", self._kind.packet_bytes, "up")
        shell("ip", "link", "set", "uplink", "mtu", self._kind.packet_bytes, "txqueuelen", 10_000, "up")

    def enter(self, host: int) -> None:
        namespaces.enter_network(self._namespaces[host])

    def _describe_host(self, index: int) -> dict[str, Any]:
        host = self._hosts[index]
        links = [self._links.get(frozenset((host.site, other.site)), {}) for other in self._hosts]
        return dict(device=self._devices[index], address=int(ipaddress.IPv4Address(address(index))),
                    mbit_s=self._kind.lab_mbit_s if host.is_lab else 0, queue_ms=self._kind.queue_ms,
                    routes=[dict(delay_ms=link.get("round_trip_ms", 0) / 2, loss=link.get("loss_percent", 0) / 100)
                            for link in links])

    @contextlib.contextmanager
    def connected(self, program: Path, seed: int, cores: Sequence[int]) -> Iterator[None]:
        """While it is entered, the forwarder runs, with a thread for each of those cores."""
        # Its own session keeps it from a Ctrl-C, so that it outlives the servers.
        with subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                              pass_fds=self._devices, start_new_session=True) as self._forwarder:
            hosts = [self._describe_host(index) for index in range(len(self._hosts))]
            self._tell(json.dumps(dict(hosts=hosts, seed=seed % 2**64, cores=cores[:len(hosts)])))
            self._count()
            yield

    def _tell(self, line: str) -> None:
        with contextlib.suppress(BrokenPipeError):
            print(line, file=self._forwarder.stdin, flush=True)

    def _count(self) -> dict[str, Any]:
        self._tell("count")
        assert self._forwarder.stdout
        if not (line := self._forwarder.stdout.readline()):
            raise subprocess.CalledProcessError(self._forwarder.wait(), self._forwarder.args)
        return json.loads(line)

    def lift(self) -> None:
        """Ends all delays, losses and limits."""
        self._tell("lift")

    @contextlib.contextmanager
    def measured(self) -> Iterator[None]:
        """Sets `figures` to what the network did while this was entered."""
        before = self._count()
        yield
        self.figures = _figures(before, self._count()) | dataclasses.asdict(self._kind)
        self.figures["congestion_control"] = CONGESTION_CONTROL.read_text().strip()


def _figures(before: dict[str, Any], after: dict[str, Any]) -> Figures:
    """Counts are of packets as a wire would carry them. Lateness is an upper bound, from the sender to the receiver."""
    seconds = after["clock_s"] - before["clock_s"]
    hosts = [collections.Counter(new) - collections.Counter(old) for old, new in zip(before["hosts"], after["hosts"])]
    within = list(itertools.accumulate(new - old for old, new in zip(before["lateness"], after["lateness"])))

    def late_ms(share: float) -> float:
        return after["bin_ms"] * next(bins for bins, count in enumerate(within, 1) if count >= share * within[-1])

    on_time = within[round(LATE_MS / after["bin_ms"]) - 1]
    return ({name: sum(host[name] for host in hosts) for name in ("sent", "sent_bytes", "lost", "dropped")}
            | dict(seconds=seconds, cores=(after["cpu_s"] - before["cpu_s"]) / seconds,
                   busiest_mbit_s=8e-6 * max(host["sent_bytes"] for host in hosts) / seconds,
                   late_ms=[late_ms(share) for share in (0.5, 0.99, 0.999, 1)],
                   late_share=(within[-1] - on_time) / max(within[-1], 1)))


def describe(figures: Figures) -> str:
    sent = max(figures["sent"], 1)
    limit = f"{figures['lab_mbit_s']:g} Mbit/s a lab" if figures["lab_mbit_s"] else "no limit"
    limit = ", ".join([limit, *figures.get("tcp_settings", ())])
    return (f"Network: packets of {figures['packet_bytes']} bytes, {figures['congestion_control']}, {limit}. "
            f"{figures['sent'] / figures['seconds']:.0f} packets/s, {figures['lost'] / sent:.4%} lost, "
            f"{figures['dropped'] / sent:.4%} dropped by queues; the busiest host sent "
            f"{figures['busiest_mbit_s']:.0f} Mbit/s.\n"
            f"forwarder_late_p50_p99_p999_max_ms {' '.join(f'{ms:.1f}' for ms in figures['late_ms'])} "
            f"({figures['late_share']:.2%} over {LATE_MS} ms; {figures['cores']:.2f} cores)")
