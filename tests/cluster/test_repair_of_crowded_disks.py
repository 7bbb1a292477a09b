"""Repair takes no disk so far that it gets no new steps."""

import subprocess

from support.program import BINARY


def test_repair_fills_no_crowded_disk():
    flags = "--staged loss-among-crowded-disks --servers 3 --particles 1000 --seeds 1..10 --jobs 1"
    done = subprocess.run([BINARY.with_name("driftwell_sim"), *flags.split()], capture_output=True, text=True)
    failures = [line for line in done.stdout.splitlines() if "FAILED" in line]
    assert "10 seeds" in done.stdout and all(line.endswith("repair fills a disk") for line in failures), failures
    assert not failures
