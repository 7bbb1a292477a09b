#!/usr/bin/env python3
"""Follows a live pool's commits, notes when each was first shown, and sums up a stretch of steps.

    follow.py record steps.jsonl --until 80 URL...     the token is in DRIFTWELL_TOKEN, the pool's CA in DRIFTWELL_CA
    follow.py report steps.jsonl --steps 10:80         also reads what `driftwell run --json` prints

Give a few URLs in different labs, so that the record goes on when one fails. It needs only the standard library.
"""

import argparse
import gzip
import http.client
import json
import os
import ssl
import statistics
import threading
import time
import urllib.request


def fetch(url, path, timeout):
    request = urllib.request.Request(url + path, headers={"Authorization": f"Bearer {os.environ['DRIFTWELL_TOKEN']}"})
    context = ssl.create_default_context(cafile=os.environ.get("DRIFTWELL_CA")) if url.startswith("https") else None
    with urllib.request.urlopen(request, timeout=timeout, context=context) as answer:
        return json.load(answer)


def record(urls, out, until, seconds):
    """Writes each commit once, with `wall_s` from the start of this call and `at` as a Unix time."""
    began, lock, done, end = time.monotonic(), threading.Lock(), threading.Event(), 0

    def follow(url):
        nonlocal end
        while not done.is_set():
            try:
                commits = fetch(url, f"/v1/history?from={end}&wait=2", timeout=4)["commits"]
            except (OSError, ValueError, http.client.HTTPException):
                time.sleep(0.1)
                continue
            with lock:
                for commit in commits:
                    if commit["step"] >= end and not done.is_set():
                        end = commit["step"] + 1
                        times = {"wall_s": round(time.monotonic() - began, 3), "at": round(time.time(), 3)}
                        print(json.dumps(commit | times), file=out, flush=True)
                if until is not None and end > until:
                    done.set()

    for url in urls:
        threading.Thread(target=follow, args=(url,), daemon=True).start()
    done.wait(seconds)
    with lock:
        done.set()


def percentile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def summarise(commits):
    """Of consecutive commits, the first of which only marks the start."""
    steps = commits[1:]
    gaps = [after["wall_s"] - before["wall_s"] for before, after in zip(commits, steps)]
    intervals = [step["interval_s"] for step in steps]
    costs = [step["costs"] for step in steps if "costs" in step]
    particle_steps = steps[0]["n"] * len(costs)

    def totals(kind):
        names = sorted({name for cost in costs for name in cost[kind]})
        return {name: sum(cost[kind].get(name, 0) for cost in costs) for name in names}

    return {
        "steps": f"{steps[0]['step']}-{steps[-1]['step']}",
        "steps_per_hour": round(3600 * len(steps) / max(sum(gaps), 1e-9)),
        "median_s": round(statistics.median(intervals), 3),
        "p99_s": round(percentile(intervals, 0.99), 3),
        "longest_gap_s": round(max(gaps), 2),
        "epochs": len({step.get("epoch") for step in steps}),
        "mean_phase_s": {name: round(total / len(costs), 3) for name, total in totals("seconds").items()},
        "slowest_busy_s": round(statistics.median(cost["slowest_busy_s"] for cost in costs), 3),
        "bytes_a_particle_step": {name: round(total / particle_steps, 2) for name, total in totals("bytes").items()},
        "migrating_percent": round(50 * sum(cost["migrants"] for cost in costs) / particle_steps, 2),
        "busiest_mb": round(statistics.median(cost["busiest_bytes"] for cost in costs) / 1e6, 1),
        "most_peers": max(cost["most_peers"] for cost in costs),
        "leader_messages": statistics.median(cost["leader_messages"] for cost in costs),
        "last_digest": steps[-1]["digest"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    recording = verbs.add_parser("record")
    recording.add_argument("file", type=argparse.FileType("w"))
    recording.add_argument("--until", type=int, help="the last step")
    recording.add_argument("--seconds", type=float, default=3600)
    recording.add_argument("urls", nargs="+")
    reporting = verbs.add_parser("report")
    reporting.add_argument("file", help="may be gzipped")
    reporting.add_argument("--steps", nargs="+", default=["1:"], help="FIRST:LAST, either of which may be left out")
    args = parser.parse_args()

    if args.verb == "record":
        return record(args.urls, args.file, args.until, args.seconds)
    with (gzip.open if args.file.endswith(".gz") else open)(args.file, "rt") as lines:
        commits = [json.loads(line) for line in lines]
    for stretch in args.steps:
        first, last = stretch.split(":")
        chosen = [c for c in commits if int(first or 1) - 1 <= c["step"] <= int(last or commits[-1]["step"])]
        print(json.dumps(summarise(chosen) if len(chosen) > 1 else {"steps": stretch, "error": "none were committed"}))


if __name__ == "__main__":
    main()
