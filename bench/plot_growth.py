#!/usr/bin/python3
"""Plots the time of a step against the size of the pool, from records of `follow.py`.

    plot_growth.py records/img/growth.png 64=records/64-faults.jsonl.gz 268=records/268-even.jsonl.gz
"""

import argparse
import gzip
import json
import statistics

import matplotlib.pyplot as plt


def step_times(path):
    with gzip.open(path, "rt") as lines:
        return [commit["interval_s"] for commit in map(json.loads, lines) if commit["step"] > 0]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out")
    parser.add_argument("runs", nargs="+", metavar="SERVERS=RECORD")
    arguments = parser.parse_args()
    runs = {int(servers): step_times(path) for servers, path in (run.split("=") for run in arguments.runs)}

    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    for servers, times in runs.items():
        axes.semilogx([servers] * len(times), times, "_", color="tab:blue", alpha=0.4, markersize=14)
    axes.semilogx(list(runs), [statistics.median(times) for times in runs.values()], "o-r", label="median")
    axes.set_xticks(list(runs), [str(servers) for servers in runs])
    axes.set(xlabel="one-core servers, with 2M particles each", ylabel="seconds of each step", ylim=(0, None))
    axes.legend()
    figure.savefig(arguments.out, dpi=110)


if __name__ == "__main__":
    main()
