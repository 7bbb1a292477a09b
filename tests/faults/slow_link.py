#!/usr/bin/python3
"""Slows one worker's link to 10 Mbit/s, and waits until the pool goes on without giving it slices. Needs root.

    tests/faults/slow_link.py NEW_FOLDER [--short-queue]

A short queue holds 12 ms, and drops the packets that do not fit.
"""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign
from faults.machines import shell

MBIT = 10


def is_spared(stage, machine):
    servers = (stage.pool.status(stage.leader().server) or {}).get("servers", [])
    return any(server["name"] == machine.name and server["state"] == "idle" and "link is slow" in server.get("why", "")
               for server in servers)


def main():
    folder = campaign.prepare(Path(sys.argv[1]))
    queue = {}
    if "--short-queue" in sys.argv:
        shell("ip", "link", "set", "lo", "mtu", 1500)
        queue = {"queue": ("burst", "4k", "limit", 15000)}
    with campaign.staged_run(folder, "merger:n=8000,seed=1", 1, physics=["--substeps", 3]) as stage:
        victim = stage.worker()
        others = stage.others([victim])
        stage.links.slow_down([*itertools.product([victim], others), *itertools.product(others, [victim])], MBIT, **queue)
        stage.expect(lambda: is_spared(stage, victim), f"{victim.name} to have no slices")
        stage.expect_progress()
        stage.links.speed_up()


if __name__ == "__main__":
    main()
