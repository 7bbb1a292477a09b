"""For tests that shape or drop packets, which must touch no other test's."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


def shell(*commands):
    subprocess.run(" && ".join(commands), shell=True, check=True)


def run_in_own_network(setup, script, *arguments):
    """Runs the shell commands of `setup` in a new network, and then the script. Skips the test if they are refused."""
    prepare = " && ".join(["ip link set lo up mtu 1500", *setup])
    if subprocess.run(["unshare", "--net", "sh", "-c", prepare], capture_output=True).returncode != 0:
        pytest.skip("a network of its own needs root, nftables and tc")
    subprocess.run(["unshare", "--net", "sh", "-c", prepare + ' && exec "$@"', "-", sys.executable, script, *arguments],
                   env={**os.environ, "PYTHONPATH": str(Path(__file__).resolve().parents[1])}, check=True)
