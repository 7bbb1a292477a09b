#!/usr/bin/python3
"""Sums up and plots a run with scripted faults: what each one did to the commits and to the small queries.

    fault_timeline.py steps.jsonl.gz queries.tsv.gz events.txt --plot timeline.png

The first is a record of `follow.py`, and the second a log of `query_load.py`. Each line of the third is a Unix time and
what happened then. An event's stretch lasts until the next, so the last line only marks the end.
"""

import argparse
import gzip
import itertools
import json
import statistics

import matplotlib.figure

from follow import percentile

SMALL_KINDS = ("cutout", "ids", "profile")


def lines_of(path):
    with (gzip.open if path.endswith(".gz") else open)(path, "rt") as file:
        return file.read().splitlines()


def print_table(events, gaps, queries):
    print("| From | Steps | Median gap, s | Longest gap, s | Small queries | Not answered | Their 99th percentile, s |")
    for (start, name), (end, _) in itertools.pairwise(events):
        lengths = [length for at, length in gaps if start <= at < end] or [end - start]
        asked = [(status, latency) for at, status, latency in queries if start <= at < end]
        answered = [latency for status, latency in asked if status == "200"]
        slowest = f"{percentile(answered, 0.99):.2f}" if answered else ""
        print(f"| {name} | {len(lengths)} | {statistics.median(lengths):.2f} | {max(lengths):.1f} | {len(asked)} | "
              f"{len(asked) - len(answered)} | {slowest} |")


def plot(path, events, gaps, queries):
    zero = gaps[0][0]
    figure = matplotlib.figure.Figure(figsize=(10, 5.5), layout="constrained")
    steps, answers = figure.subplots(2, sharex=True, height_ratios=(3, 2))
    steps.plot([at - zero for at, _ in gaps], [length for _, length in gaps], ".-", linewidth=0.7)
    steps.set(ylabel="seconds since the last commit", ylim=(0, 1.5 * max(length for _, length in gaps)))
    answered = [(at - zero, latency) for at, status, latency in queries if status == "200"]
    answers.semilogy(*zip(*answered), ".", markersize=1.5, color="tab:green")
    answers.set(xlabel="seconds of the run", ylabel="a small query, seconds")
    for at, name in events[:-1]:
        for axes in steps, answers:
            axes.axvline(at - zero, color="grey", linewidth=0.6)
        steps.text(at - zero + 1, 0.98, name, transform=steps.get_xaxis_transform(), rotation=90, va="top", fontsize=7)
    figure.savefig(path, dpi=110)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in "steps", "queries", "events", "--plot":
        parser.add_argument(name)
    arguments = parser.parse_args()

    shown = [json.loads(line)["at"] for line in lines_of(arguments.steps)]
    gaps = [(after, after - before) for before, after in itertools.pairwise(shown)]
    rows = (line.split("\t")[:5] for line in lines_of(arguments.queries))
    queries = [(float(at), status, float(latency)) for at, kind, status, _, latency in rows if kind in SMALL_KINDS]
    events = [(float(at), name) for at, name in (line.split(maxsplit=1) for line in lines_of(arguments.events))]
    print_table(events, gaps, queries)
    if arguments.plot:
        plot(arguments.plot, events, gaps, queries)


if __name__ == "__main__":
    main()
