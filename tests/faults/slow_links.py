#!/usr/bin/python3
"""A worker's links turn slow, and later the leader's. The pool must do without their slices, and try them again later.
Leaves a record for check.py, and needs root.

    tests/faults/slow_links.py --out /tmp/record --seed 1
"""

import argparse
import itertools
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign

MBIT = 10
TIMED_S = 5


def standing(stage, machine):
    return next((server for server in stage.status()["servers"] if server["name"] == machine.name), {})


def note_pace(stage):
    """The pace is reported, and never asserted."""
    first = stage.pool.step
    time.sleep(TIMED_S)
    stage.note("pace", steps_per_s=(stage.pool.step - first) / TIMED_S)


def slow_down(stage, victim):
    def has_no_slices():
        server = standing(stage, victim)
        return server.get("state") == "idle" and "links are slow" in server["why"]

    others = stage.others([victim])
    stage.links.slow_down([*itertools.product([victim], others), *itertools.product(others, [victim])], MBIT)
    stage.note("fault", name="slow link", victim=victim.name)
    stage.expect(has_no_slices, f"{victim} to give up its slices")
    stage.note("no slices", name=victim.name)
    note_pace(stage)
    stage.expect_progress(stage.machines)
    stage.links.speed_up()
    stage.note("repaired", name="slow link")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--balance", default="scrambled", help="the balancer's mode")
    options = parser.parse_args()
    out = campaign.prepare(options.out)
    with campaign.staged_run(out, f"merger:n=8000,seed={options.seed}", options.seed, "--balance", options.balance,
                             physics=["--substeps", 3]) as stage:
        note_pace(stage)
        worker = stage.worker()
        slow_down(stage, worker)
        slow_down(stage, stage.leader())
        stage.expect(lambda: standing(stage, worker).get("state") == "working", f"{worker} to get slices again")


if __name__ == "__main__":
    main()
