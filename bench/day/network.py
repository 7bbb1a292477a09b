"""Sites on one machine: a network namespace for each, and delay and loss between them. It needs root.

Not every kernel has netem, so packets between sites leave through a TUN device, and an ordinary process holds each of
them for half the round trip. Servers of one site share an address, and reach each other with no delay.
"""

import contextlib
import ctypes
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import signal
import struct
import time

from day.disk import shell

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
PR_SET_PDEATHSIG = 1
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
# Large packets keep the cost of passing them through a process low.
MTU = 60000
LATE_S = 0.002

_libc = ctypes.CDLL(None, use_errno=True)


def _checked(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def end_with_parent():
    _checked(_libc.prctl(PR_SET_PDEATHSIG, signal.SIGTERM))


def make_mounts_private():
    """Whatever this process and its children mount from now on vanishes when they end."""
    _checked(_libc.unshare(CLONE_NEWNS))
    shell("mount", "--make-rprivate", "/")


def site_host(site):
    return f"10.1.{site}.1"


def _forward(device, routes, seed, counters):
    """Delays one site's outgoing packets. `routes` maps a site to its device, the delay and the share that is lost."""
    end_with_parent()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    with contextlib.suppress(OSError):
        os.nice(-10)
    chance = random.Random(seed)
    order = itertools.count()
    held = []
    while True:
        wait_s = max(0, held[0][0] - time.monotonic()) if held else None
        if select.select([device], [], [], wait_s)[0]:
            packet = os.read(device, MTU)
            is_ipv4 = packet[0] >> 4 == 4
            if is_ipv4 and packet[18] in routes:  # That is the third byte of the destination address.
                destination, delay_s, loss = routes[packet[18]]
                if chance.random() >= loss:
                    heapq.heappush(held, (time.monotonic() + delay_s, next(order), destination, packet))
        while held and held[0][0] <= time.monotonic():
            due, _, destination, packet = heapq.heappop(held)
            counters[0] += 1
            counters[1] += time.monotonic() - due > LATE_S
            with contextlib.suppress(OSError):
                os.write(destination, packet)


class Sites:
    """Makes the namespaces, and moves this process into that of site 0. Create it before any thread is started."""

    def __init__(self, count, links):
        self._links = links
        self._namespaces = []
        self._devices = []
        self._forwarders = []
        self._counters = []
        original = os.open("/proc/self/ns/net", os.O_RDONLY)
        try:
            for site in range(count):
                self._add_site(site)
        except BaseException:
            _libc.setns(original, CLONE_NEWNET)
            raise
        finally:
            os.close(original)
        self.enter(0)

    def _add_site(self, site):
        _checked(_libc.unshare(CLONE_NEWNET))
        self._namespaces.append(os.open("/proc/self/ns/net", os.O_RDONLY))
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"sites", IFF_TUN_WITHOUT_HEADER))
        self._devices.append(device)
        shell("ip", "link", "set", "lo", "up")
        shell("ip", "address", "add", f"{site_host(site)}/16", "dev", "sites")
        shell("ip", "link", "set", "sites", "mtu", MTU, "txqueuelen", 10000, "up")

    def enter(self, site):
        _checked(_libc.setns(self._namespaces[site], CLONE_NEWNET))

    def connect(self, seed):
        """Starts the processes that carry packets between the sites. They inherit this process's cores."""
        routes = {}
        for link in self._links:
            for source, destination in itertools.permutations(link["sites"]):
                routes.setdefault(source, {})[destination] = (
                    self._devices[destination], link["round_trip_ms"] / 2000, link["loss_percent"] / 100)
        context = multiprocessing.get_context("fork")
        for site, its_routes in routes.items():
            counters = context.RawArray("q", 2)
            arguments = (self._devices[site], its_routes, f"{seed} loss {site}", counters)
            forwarder = context.Process(target=_forward, args=arguments, daemon=True)
            forwarder.start()
            self._forwarders.append(forwarder)
            self._counters.append(counters)

    def describe(self):
        packets, late = (sum(counters[index] for counters in self._counters) for index in range(2))
        return (f"Delay and loss came from a process for each site. Of {packets} packets, "
                f"{100 * late / max(packets, 1):.2f}% were held over {1000 * LATE_S:.0f} ms too long.")

    def close(self):
        for forwarder in self._forwarders:
            forwarder.terminate()
            forwarder.join()
