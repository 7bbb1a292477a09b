"""Puts an ordinary network between the servers of a campaign: packets of 1,500 bytes, Reno, delay and a little loss.

Only on such a network do links get stripes. The clients still reach the servers directly.
"""

import fcntl
import ipaddress
import json
import os
import struct
import subprocess
from collections.abc import Iterable

from faults.machines import shell
from support.program import ROOT

FORWARDER = ROOT / "build/bin/day_forwarder"
ROUND_TRIP_MS, LOSS, MBIT_S = 30, 1e-4, 1000
# From linux/if_tun.h, as the forwarder expects them.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
TUN_WITH_SEGMENTS, CHECKSUMS_AND_SEGMENTS = 0x5001, 0x03
ROUTING = """
ip link set detour up mtu 1500 txqueuelen 20000
echo reno > /proc/sys/net/ipv4/tcp_congestion_control
for key in route_localnet accept_local; do echo 1 > /proc/sys/net/ipv4/conf/all/$key; done
for device in all detour; do echo 0 > /proc/sys/net/ipv4/conf/$device/rp_filter; done
ip rule add pref 100 lookup local
ip rule del pref 0
ip route add default dev detour src 127.0.0.1 table 7
for port in "$@"; do
  for end in dport sport; do ip rule add pref 10 iif lo ipproto tcp $end $port lookup 7; done
done
"""


def begin(ports: Iterable[str], seed: int) -> subprocess.Popen[str]:
    """From now on, all packets to and from these ports pass the forwarder. It runs until its input is closed."""
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"detour", TUN_WITH_SEGMENTS))
    fcntl.ioctl(device, TUNSETOFFLOAD, CHECKSUMS_AND_SEGMENTS)
    shell("sh", "-ec", ROUTING, "-", *ports)
    host = dict(device=device, address=int(ipaddress.IPv4Address("127.0.0.1")), mbit_s=MBIT_S, queue_ms=ROUND_TRIP_MS,
                routes=[dict(delay_ms=ROUND_TRIP_MS / 2, loss=LOSS)])
    forwarder = subprocess.Popen([FORWARDER], stdin=subprocess.PIPE, text=True, pass_fds=[device])
    description = dict(hosts=[host], seed=seed, cores=[max(os.sched_getaffinity(0))])
    print(json.dumps(description), file=forwarder.stdin, flush=True)
    return forwarder
