#!/usr/bin/python3
"""Starts a healthy pool on this machine, with a core for each server, and runs query_load.py against it.

    bench/local_query_load.py [--program PATH] [--servers 24] [--particles 1e6] [-- more flags of query_load.py]

The researchers use the cores that are left over. Their answers are checked against exports.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from timed import BINARY, LONG_WAIT_S, Pool, core_list, whole

KEEP_EVERY = 100
WARM_UP_STEPS = 40  # The balancer has settled by then.
QUIET_S = 20


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=BINARY)
    parser.add_argument("--servers", type=int, default=24)
    parser.add_argument("--particles", type=whole, default=1_000_000, help="for each server")
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(3)), help="default: a new one")
    parser.add_argument("--cores", type=core_list, default=sorted(os.sched_getaffinity(0)), help="such as 0-7,16")
    parser.add_argument("--scratch", help="the folder for the servers' data and the exports")
    parser.add_argument("load_flags", nargs="*", help="more flags for query_load.py, after --")
    options = parser.parse_args()
    server_cores, spare_cores = options.cores[:options.servers], options.cores[options.servers:]
    if not spare_cores:
        parser.error(f"{options.servers} servers and the researchers need more than {len(options.cores)} cores")

    program = options.program.resolve()
    flags = ("--ic", f"merger:n={options.servers * options.particles},seed={options.seed}", "--steps", 10**6,
             "--servers", options.servers, "--keep-every", KEEP_EVERY)
    os.sched_setaffinity(0, server_cores)
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        with Pool(Path(folder) / "run", *flags, binary=program) as pool:
            os.sched_setaffinity(0, spare_cores)
            pool.wait_for_step(0, LONG_WAIT_S)
            for server, core in zip(pool.servers, server_cores):
                server.pin({core})
            pool.wait_for_step(WARM_UP_STEPS, LONG_WAIT_S)
            command = [sys.executable, Path(__file__).with_name("query_load.py"), "--pool", pool.dir,
                       "--program", program, "--seed", options.seed, "--quiet", QUIET_S, "--check",
                       "--scratch", folder, *options.load_flags]
            return subprocess.call(list(map(str, command)))


if __name__ == "__main__":
    sys.exit(main())
