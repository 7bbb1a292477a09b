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




def check_forces(snapshot, softening, samples, seed):
    targets = np.random.default_rng(seed).choice(len(snapshot), min(samples, len(snapshot)), replace=False)
    errors, _ = direct.errors(snapshot, Workload(snapshot, softening), targets)
    found = np.percentile(errors, direct.PERCENTILES)
    print(f"force error of {len(targets)} particles:",
          ", ".join(f"{error:.1e} at {percent}%" for percent, error in zip(direct.PERCENTILES, found)))
    if not np.all(found <= direct.REFERENCE):
        sys.exit(f"The forces miss the reference accuracy, {direct.REFERENCE}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Build.binary)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--threads", type=int, default=1, help="for each server")
    parser.add_argument("--samples", type=int, default=300, help="particles whose forces are checked")
    add_common_options(parser)
    parser.add_argument("run_flags", nargs="*", help="more flags for `driftwell run`, after --")
    options = parser.parse_args()

    build, count = Build(options.binary.resolve(), options.scratch), options.servers * options.particles
    softening = float(Workload.softening * np.cbrt(REFERENCE_COUNT / count))
    job = f"merger:n={count},seed={options.seed}", options.steps, "--softening", softening
    print(f"{job[0]} on {options.servers} servers", flush=True)
    run = build.run(options.cores[:options.servers * options.threads], options.servers, *job, *options.run_flags)
    summary = summarise(run.lines)
    print(json.dumps(summary | {"peak_bytes_a_particle": round(run.peak_bytes_a_particle)}), flush=True)

    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        out = Path(folder) / "last.hdf5"
        if digests(build.evolve(options.cores, *job, "--forces", out=out)) != digests(run.lines):
            sys.exit("The pool's digests differ from those of evolve")
        print(f"all {len(run.lines)} digests are those of evolve")
        check_forces(read_hdf5(out), softening, options.samples, options.seed)
    print(summary["steps_per_hour"], "committed steps an hour")


if __name__ == "__main__":
    main()
