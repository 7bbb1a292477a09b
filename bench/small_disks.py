#!/usr/bin/python3
"""Measures what researchers' pins, and plain reading, cost a run whose disks are small.

Four local servers run `merger` on disks of 420 MB, once alone and once beside one busy token. For each, this prints the
steps made, the longest gap between commits, the kept steps, and the statuses that the token got.

    bench/small_disks.py pins --cores 0,1,2,3
    bench/small_disks.py reading --seconds 240
"""

import argparse
import collections
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.stored_steps import pool_of, scheduled_steps, status_of

CASES = {"pins": ("merger:n=5e5", 10), "reading": ("merger:n=3e5", 100)}
PINS, STEPS_BETWEEN_PINS, FIRST_PIN = 32, 5, 100


def measure(case, has_token, seconds, cores):
    ic, keep_every = CASES[case]
    with tempfile.TemporaryDirectory() as folder, pool_of(Path(folder), "abcd", "--disk", "420MB") as labs:
        for server, core in zip(labs.servers.values(), cores):
            server.pin({core})
        labs.operate("submit", "--ic", ic, "--keep-every", keep_every)
        labs.advance(1)
        statuses, next_pin, most_kept = collections.Counter(), FIRST_PIN, 0
        step, began, last_commit, longest_gap = 0, time.monotonic(), time.monotonic(), 0
        while (now := time.monotonic()) < began + seconds:
            longest_gap = max(longest_gap, now - last_commit)
            if (newest := status_of(labs)["step"]) > step:
                step, last_commit = newest, now
            if has_token and case == "reading":
                statuses[labs.request("b", "/v1/steps/latest/sums").status] += 1
            elif has_token and step >= next_pin and statuses.total() < PINS:
                statuses[labs.request("b", "/v1/steps/newest/pin?seconds=3600", b"").status] += 1
                next_pin = step + STEPS_BETWEEN_PINS
            most_kept = max(most_kept, len(scheduled_steps(labs)))
            time.sleep(max(now + 0.5 - time.monotonic(), 0))
        print(f"{case}, {'with' if has_token else 'without'} the token: {step} steps, longest gap {longest_gap:.1f} s, "
              f"{len(scheduled_steps(labs))} kept steps (at most {most_kept}), statuses {dict(statuses)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--seconds", type=float, default=240)
    parser.add_argument("--cores", type=lambda text: [int(core) for core in text.split(",")], default=[],
                        help="one for each server")
    options = parser.parse_args()
    for has_token in False, True:
        measure(options.case, has_token, options.seconds, options.cores)


if __name__ == "__main__":
    main()
