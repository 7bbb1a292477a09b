"""The local day's network carries real TCP as it is told to. A busy machine can only make it slower."""

import concurrent.futures
import functools
import os
import random
import socket
import time

import pytest

import network_check
from day import network

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for its network")


def in_a_thread(test):
    """A network moves its thread into other namespaces."""
    @functools.wraps(test)
    def run(*arguments, **named):
        with concurrent.futures.ThreadPoolExecutor(1) as thread:
            thread.submit(test, *arguments, **named).result()

    return run


def two_labs(kind, round_trip_ms, loss_percent):
    link = dict(sites=[0, 1], round_trip_ms=round_trip_ms, loss_percent=loss_percent)
    net = network.Network(kind, [network.Host(0), network.Host(1)], [link])
    return net, net.connected(network.FORWARDER, 1, sorted(os.sched_getaffinity(0))[-2:])


def carry(net, data):
    near, far = network_check.connect(net, 0, 1)
    with near, far, concurrent.futures.ThreadPoolExecutor(1) as thread:
        thread.submit(near.sendall, data)
        return far.recv(len(data), socket.MSG_WAITALL)


@in_a_thread
def test_an_ordinary_network_has_small_packets_reno_and_its_delay():
    net, connected = two_labs(network.KINDS["ordinary"], 30, 0)
    with connected:
        for end in network_check.connect(net, 0, 1):
            with end:
                assert end.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) == 1448
                assert end.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0") == b"reno"
        assert min(network_check.round_trips_ms(net, 5)) >= 30


@in_a_thread
def test_data_arrives_whole_though_packets_are_cut_merged_lost_and_dropped():
    data = random.Random(1).randbytes(5_000_000)
    net, connected = two_labs(network.Kind(1500, "reno", lab_mbit_s=40, queue_ms=2), 1, 1)
    with connected, net.measured():
        began = time.monotonic()
        assert carry(net, data) == data
        assert time.monotonic() - began > 1  # The data's time at 40 Mbit/s.
    assert net.figures["sent"] > len(data) / 1448
    assert net.figures["lost"] > 10 and net.figures["dropped"] > 0
    assert "forwarder_late_p50_p99_p999_max_ms" in network.describe(net.figures)
