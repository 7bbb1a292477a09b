#!/usr/bin/python3
"""The main job: committed steps an hour of a new galaxy merger, on a pool of servers on this machine.

The figure is the last line, and is printed only if the answers are right: every step's digest must be that of the same
build's `evolve`, and the forces at the last step must meet the reference accuracy against direct summation.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path

import numpy as np

from follow import summarise
from timed import REFERENCE_COUNT, Build, add_common_options, digests  # Puts tests/ on the path.

from support import direct
from support.snapshots import read_hdf5
from support.workloads import Workload

SAMPLES = 500  # Particles whose forces are checked. With fewer, the 99th percentile is luck.


def check_forces(snapshot, softening, seed):
    targets = np.random.default_rng(seed).choice(len(snapshot), min(SAMPLES, len(snapshot)), replace=False)
    errors, _ = direct.errors(snapshot, Workload(snapshot, softening), targets)
    found = np.percentile(errors, direct.PERCENTILES)
    print(f"force error of {len(targets)} particles:",
          ", ".join(f"{error:.1e} at {percent}%" for percent, error in zip(direct.PERCENTILES, found)))
    if not np.all(found <= direct.REFERENCE):
        sys.exit(f"The forces miss the reference accuracy, {direct.REFERENCE}")


def main_job(build, cores, servers, threads, count, steps, seed, run_flags=()):
    """Returns the summary of follow.py with two more figures, or exits if an answer is wrong."""
    softening = float(Workload.softening * np.cbrt(REFERENCE_COUNT / count))
    job = f"merger:n={count},seed={seed}", steps, "--softening", softening
    run = build.run(cores[:servers * threads], servers, *job, *run_flags)
    with tempfile.TemporaryDirectory(dir=build.scratch) as folder:
        out = Path(folder) / "last.hdf5"
        if digests(build.evolve(cores, *job, "--forces", out=out)) != digests(run.lines):
            sys.exit("The pool's digests differ from those of evolve")
        print(f"{job[0]} on {servers} servers: all {len(run.lines)} digests are those of evolve")
        check_forces(read_hdf5(out), softening, seed)
    return summarise(run.lines) | {"start_s": run.lines[0]["wall_s"],
                                   "peak_bytes_a_particle": round(run.peak_bytes_a_particle)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Build.binary)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--threads", type=int, default=1, help="for each server")
    add_common_options(parser)
    parser.add_argument("run_flags", nargs="*", help="more flags for `driftwell run`, after --")
    options = parser.parse_args()

    build = Build(options.binary.resolve(), options.scratch)
    summary = main_job(build, options.cores, options.servers, options.threads, options.servers * options.particles,
                       options.steps, options.seed, options.run_flags)
    print(json.dumps(summary))
    print(summary["steps_per_hour"], "committed steps an hour")


if __name__ == "__main__":
    main()
