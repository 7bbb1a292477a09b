"""A pool should recover as fast as ever after its links have become longer. It needs root and a TUN device."""

import collections
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest

TESTS = Path(__file__).parents[1]
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# The servers' packets to each other pass through the device t0.
ROUTING = """
ip link set lo up mtu 1500
ip link set t0 up mtu 9000 txqueuelen 20000
for key in route_localnet accept_local; do echo 1 > /proc/sys/net/ipv4/conf/all/$key; done
for device in all t0; do echo 0 > /proc/sys/net/ipv4/conf/$device/rp_filter; done
ip rule add pref 100 lookup local
ip rule del pref 0
ip route add default dev t0 src 127.0.0.1 table 7
for end in dport sport; do ip rule add pref 10 iif lo ipproto tcp $end 17400 lookup 7; done
"""


def delay_packets(device, round_trip_s):
    waiting = collections.deque()
    while True:
        while waiting and waiting[0][0] <= time.monotonic():
            os.write(device, waiting.popleft()[1])
        if select.select([device], [], [], 0.001)[0]:
            waiting.append((time.monotonic() + round_trip_s.value / 2, os.read(device, 65536)))


def lengthen_links_and_kill_a_worker(folder):
    from support.stored_steps import pool_of, status_of

    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"t0", TUN_WITHOUT_HEADER))
    subprocess.run(["sh", "-ec", ROUTING], check=True)
    round_trip_s = multiprocessing.RawValue("d", 0.01)
    multiprocessing.Process(target=delay_packets, args=(device, round_trip_s), daemon=True).start()
    with pool_of(folder, "abcd") as labs:
        labs.operate("submit", "--ic", "plummer:n=1000000,seed=1")
        labs.advance(5)
        round_trip_s.value = 0.25
        before = status_of(labs)["step"]
        labs.servers.pop("d").kill()
        time.sleep(35)
        steps = status_of(labs)["step"] - before
        assert steps >= 15, f"only {steps} steps were committed"


def test_a_pool_recovers_after_its_round_trip_has_grown(tmp_path):
    if not os.environ.get("DRIFTWELL_LONG_TESTS"):
        pytest.skip("it takes root and four cores for a minute, so it runs only with DRIFTWELL_LONG_TESTS=1")
    subprocess.run(["unshare", "--net", sys.executable, __file__, tmp_path], env={**os.environ, "PYTHONPATH": TESTS}, check=True)


if __name__ == "__main__":
    lengthen_links_and_kill_a_worker(Path(sys.argv[1]))
