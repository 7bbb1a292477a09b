#!/usr/bin/python3
"""Puts the researchers' load of the working day on a live pool, and prints their waits and the steps that they cost.

    bench/query_load.py --pool DIR [--seconds 60] [--quiet 20] [--load 5] [--check] [URL...]

DIR is the folder of a `driftwell run`, or an operator's folder. The tokens that are issued stay valid afterwards.
docs/concepts/performance.md defines the load. Only --check needs more than the standard library: NumPy and h5py.
"""

import argparse
import concurrent.futures
import json
import random
import sys
import tempfile
import time
from pathlib import Path

from pool_client import Connection, Pool, PoolError
from researchers import RESEARCHERS, Load, print_summary


def steps_during(connection, activity):
    """Returns the result of `activity`, the steps that were committed meanwhile, and the seconds that passed."""
    first = connection.json("status")["step"]
    start = time.monotonic()
    result = activity()
    return result, connection.json("status")["step"] - first, time.monotonic() - start


def query_cpu_s(pool):
    """The CPU seconds that each server says that queries have cost it."""

    def ask(server):
        try:
            return Connection(pool, server=server).json("status", patience_s=0, timeout_s=5)
        except PoolError:
            return None

    with concurrent.futures.ThreadPoolExecutor(32) as threads:
        return {status["server"]: status["query_cpu_s"] for status in threads.map(ask, range(len(pool.urls))) if status}


def open_pool(options):
    pool = Pool(options.program, options.pool, options.urls)
    if not pool.urls:
        status = json.loads(pool.command("status", "--from", options.pool, "--json"))
        pool.urls = [server["url"] for server in status["servers"]]
    return pool


def measure(options, pool, answers_folder):
    load = Load(pool, options.seed, options.researchers, options.load, options.busy)
    connection = Connection(pool)
    _, steps_before, before_s = steps_during(connection, lambda: time.sleep(options.quiet))
    cpu_before_s = query_cpu_s(pool)
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        playing = thread.submit(load.play, options.seconds, options.burst, answers_folder)
        _, loaded_steps, loaded_s = steps_during(connection, lambda: time.sleep(options.seconds))
        cpu_after_s = query_cpu_s(pool)
        report = playing.result()
    _, steps_after, after_s = steps_during(connection, lambda: time.sleep(options.quiet))
    if options.log:
        load.write_log(options.log)

    shares = sorted(100 * (cpu_after_s[name] - cpu_before_s[name]) / loaded_s
                    for name in cpu_after_s.keys() & cpu_before_s.keys())
    report["query_cpu_percent"] = dict(median=round(shares[len(shares) // 2], 1), most=round(shares[-1], 1))
    report["loaded_steps_per_hour"] = round(3600 * loaded_steps / loaded_s)
    if options.quiet and steps_before + steps_after:
        report["quiet_steps_per_hour"] = round(3600 * (steps_before + steps_after) / (before_s + after_s))
        pace_kept = report["loaded_steps_per_hour"] / report["quiet_steps_per_hour"]
        report["steps_lost_percent"] = round(100 * (1 - pace_kept), 1)
    return report


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("urls", nargs="*", metavar="URL", help="the servers to ask (default: all of the pool's)")
    parser.add_argument("--pool", required=True, metavar="DIR")
    parser.add_argument("--program", default=Path(__file__).resolve().parents[1] / "build/bin/driftwell")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--researchers", type=int, default=RESEARCHERS)
    parser.add_argument("--busy", action="store_true", help="add the busy day's open pages and scripts")
    parser.add_argument("--load", type=float, default=1, help="the researchers think this many times faster")
    parser.add_argument("--burst", action=argparse.BooleanOptionalAction, default=True, help="the burst of pictures")
    parser.add_argument("--quiet", type=float, default=0, help="seconds to time steps without load, before and after")
    parser.add_argument("--check", action="store_true", help="compare a random sample of the answers with exports")
    parser.add_argument("--scratch", help="a folder with room for the export of one step")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--log", help="a file for each query's time, kind, status, step, latency, first status, "
                                      "tries, particles and bytes")
    parser.add_argument("--json", action="store_true", help="print one JSON object, and no table")
    return parser.parse_args()


def main():
    options = parse_options()
    pool = open_pool(options)
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        report = dict(seed=options.seed) | measure(options, pool, scratch if options.check else None)
        if options.check:
            import query_check
            report |= query_check.check_answers(scratch, query_check.exporter(pool), scratch)
    if options.json:
        print(json.dumps(report))
    else:
        print_summary(report)
        for name in ("seed", "query_cpu_percent", "answers_checked", "answers_wrong", "quiet_steps_per_hour",
                     "loaded_steps_per_hour", "steps_lost_percent"):
            if name in report:
                print(name, report[name])
    return 1 if report.get("answers_wrong") else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except PoolError as error:
        sys.exit(str(error))
