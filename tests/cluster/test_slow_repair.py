"""Repair on slow links sends each copy about once, and leaves enough of the links for the pool to keep its leader."""

import json
import subprocess
import sys

import pytest

from support.program import ROOT


def test_copies_are_not_sent_again_to_a_slow_receiver():
    probe = subprocess.run(["unshare", "--net", "nft", "list", "ruleset"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"slow links need a network namespace and nftables, which take root: {probe.stderr.strip()}")
    command = [sys.executable, ROOT / "bench/repair.py", "--mbit", 8, "--ic", "merger:n=5e4", "--steps", 40, "--wait", 0,
               "--limit", 120]
    repair = json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True).stdout)
    assert repair["finished"] and not repair["leader_changed"], repair
    assert repair["received_mb"] < 1.5 * repair["missing_mb"], repair
