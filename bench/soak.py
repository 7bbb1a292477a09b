#!/usr/bin/python3
"""A long run of small steps under faults and queries, to see whether anything grows without bound. Needs root.

Writes samples.jsonl and soak.png in --out, beside a record for tests/faults/check.py. A restart would hide a leak, so
only the last two servers ever lose power; the others are paused and cut off.
"""

import argparse
import contextlib
import json
import os
import sys
import threading
from pathlib import Path

import matplotlib.figure

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from faults import campaign
from faults.catalogue import crashes, network
from faults.history import read_lines
from faults.machines import Machine

SAMPLE_EVERY_S = 5
STEPS_BETWEEN_FAULTS = 1000
MORTALS = 2
MB = 1e6
PANELS = {"memory": "Server's memory (MB)", "files": "Open files and sockets", "threads": "Threads",
          "store": "Slices and journal on disk (MB)"}


def cut_mortals_power(stage):
    crashes.survive(stage, [stage.random.choice(stage.machines[-MORTALS:])], Machine.cut_power, Machine.start)


FAULTS = [cut_mortals_power, crashes.pause_worker, crashes.pause_leader, network.cut_off_lab, network.mute_anyone]


def resident_mb(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / MB


def disk_mb(folder):
    return sum(path.stat().st_blocks * 512 for path in folder.rglob("*")) / MB


def measure(machine):
    pid = machine.server.pid
    return {"memory": resident_mb(pid), "files": len(os.listdir(f"/proc/{pid}/fd")),
            "threads": len(os.listdir(f"/proc/{pid}/task")), "store": disk_mb(machine.dir / "store")}


def sample(stage, stopping):
    with open(stage.out / "samples.jsonl", "w", buffering=1) as out:
        while not stopping.wait(SAMPLE_EVERY_S):
            for machine in stage.machines[:-MORTALS]:
                with contextlib.suppress(OSError):  # A file went while it was being counted.
                    out.write(json.dumps({"server": machine.name, "step": stage.pool.step, **measure(machine)}) + "\n")


def plot(out):
    samples = read_lines([out / "samples.jsonl"])
    figure = matplotlib.figure.Figure(figsize=(12, 6), layout="constrained")
    for axes, (field, title) in zip(figure.subplots(2, 2, sharex=True).flat, PANELS.items()):
        for server in sorted({line["server"] for line in samples}):
            own = [line for line in samples if line["server"] == server]
            axes.plot([line["step"] / 1000 for line in own], [line[field] for line in own], linewidth=0.8, label=server)
        axes.set(title=title, ylim=(0, 1.15 * max(line[field] for line in samples)))
    figure.axes[0].legend(loc="lower right", fontsize="small", ncols=2)
    figure.supxlabel("Committed steps (thousands)")
    figure.savefig(out / "soak.png", dpi=90)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--steps", type=int, default=100000)
    parser.add_argument("--particles", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    out = campaign.prepare(options.out)
    ic = f"merger:n={options.particles},seed={options.seed}"

    with campaign.staged_run(out, ic, options.seed, queries_per_s=3) as stage:
        stopping = threading.Event()
        sampler = threading.Thread(target=sample, args=(stage, stopping), daemon=True)
        sampler.start()
        while stage.pool.step < options.steps:
            campaign.inflict(stage, stage.random.choice(FAULTS))
            stage.pool.wait_for_step(min(stage.pool.step + STEPS_BETWEEN_FAULTS, options.steps))
        stopping.set()
        sampler.join()
    plot(out)


if __name__ == "__main__":
    main()
