#!/usr/bin/python3
"""The speed of one machine: the force calculation, threads, and what committing a step adds. Prints a table.

    speed_table.py                                  this build, once
    speed_table.py old/driftwell new/driftwell --repeats 3      alternately, with every run shown
    speed_table.py --rows pool threads --cores 8-24

Measurements run side by side, each on cores of its own; 21 cores let them all run at once. Those of the same input
must give the same digests. The pool's rows come from main_job.py, which checks its digests and its forces.
"""

import argparse
import os
import shlex
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from main_job import main_job
from timed import REFERENCE_COUNT, Build, add_common_options, digests, median_step_s, whole  # Puts tests/ on the path.

from support import workloads
from support.snapshots import write_hdf5

SERVERS = THREADS = 8
LARGE_STEPS = 3  # Each takes as long as 32 ordinary ones.
HOTSPOT_STEPS = 9  # The clump puffs up in later ones.
FREE_FALL_STEPS = 96  # Of the built-in collapse, at 2M particles and with the benchmark's step.
BENCHMARK_DT = 0.0005  # At 2M particles.
AROUND_DENSEST = 4


class Cores:
    """Lends cores to one measurement at a time."""

    def __init__(self, cores):
        self.all, self._free, self._changed = cores, list(cores), threading.Condition()

    def lend(self, count, measure):
        count = min(count, len(self.all))
        with self._changed:
            self._changed.wait_for(lambda: len(self._free) >= count)
            taken, self._free = self._free[:count], self._free[count:]
        try:
            return measure(taken)
        finally:
            with self._changed:
                self._free = sorted(self._free + taken)
                self._changed.notify_all()


class Round:
    """Each measurement of one build, once. They give {name: number}, and times are in seconds a step."""

    def __init__(self, build, options, seed, folder):
        self.build, self.options, self.seed, self.folder = build, options, seed, Path(folder)
        self.digests = {}

    def model(self, name, count):
        return f"{name}:n={count},seed={self.seed}"

    def merger_s(self, cores, env=None):
        lines = self.build.evolve(cores, self.model("merger", self.options.particles), self.options.steps, env=env)
        if self.digests.setdefault("merger", digests(lines)) != digests(lines):
            sys.exit("The digests differ between threads or instruction sets")
        return median_step_s(lines)

    def prototype(self, cores, name, *flags):
        if not self.options.prototype:
            return {}
        snapshot = self.folder / f"{name}.hdf5"
        self.build.evolve(cores, self.model("merger", self.options.particles), 0, out=snapshot)
        printed = subprocess.check_output([*shlex.split(self.options.prototype), snapshot, *flags], text=True)
        return {name: float(printed.split()[-1])}

    def native(self, cores):
        return {"evolve": self.merger_s(cores)} | self.prototype(cores, "prototype")

    def avx2(self, cores):
        step_s = self.merger_s(cores, env={"DRIFTWELL_SIMD": "avx2"})
        return {"avx2": step_s} | self.prototype(cores, "prototype_avx2", "--arch", "haswell")

    def hotspot(self, cores):
        workload = workloads.hotspot(np.random.default_rng(self.seed), self.options.particles)
        ic = write_hdf5(self.folder / "hotspot.hdf5", workload.snapshot)
        return {"hotspot": median_step_s(self.build.evolve(cores, ic, HOTSPOT_STEPS, *workload.flags()))}

    def collapse(self, cores):
        fineness = np.cbrt(self.options.particles / REFERENCE_COUNT)
        densest = round(FREE_FALL_STEPS * fineness)
        lines = self.build.evolve(cores, self.model("collapse", self.options.particles), densest + AROUND_DENSEST,
                                  "--dt", BENCHMARK_DT / fineness)
        return {"collapse": median_step_s(lines[densest - AROUND_DENSEST:])}

    def large(self, cores):
        lines = self.build.evolve(cores, self.model("merger", self.options.large), LARGE_STEPS)
        return {"large": median_step_s(lines) * self.options.particles / self.options.large}

    def threads(self, cores):
        return {"threads": self.merger_s(cores) * THREADS}

    def pool(self, cores):
        job = main_job(self.build, cores, SERVERS, 1, SERVERS * self.options.particles, self.options.steps, self.seed)
        return job["bytes_a_particle_step"] | {"pool": job["median_s"], "memory": job["peak_bytes_a_particle"],
                                               "start": job["start_s"], "hourly": job["steps_per_hour"]}

    def measure(self, rows, cores):
        lend = Cores(cores).lend
        with ThreadPoolExecutor(len(rows)) as executor:
            found = [executor.submit(lend, CORES_OF[row], getattr(self, row)) for row in rows]
        return {name: value for each in found for name, value in each.result().items()}


CORES_OF = {"native": 1, "avx2": 1, "large": 1, "collapse": 1, "hotspot": 1, "pool": SERVERS, "threads": THREADS}

# The title, the number, what it is divided by, the most allowed, and the aim.
TABLE = (
    ("`evolve`, one thread, s", "evolve", None, "", ""),
    ("The same with AVX2, s", "avx2", None, "", ""),
    ("`evolve` over the prototype", "evolve", "prototype", 1.4, 1.0),
    ("The same with AVX2", "avx2", "prototype_avx2", 1.4, 1.0),
    ("`hotspot` over `merger`", "hotspot", "evolve", 1.25, 1.05),
    ("Densest `collapse` over `merger`", "collapse", "evolve", 1.25, 1.05),
    ("Time a particle, large over ordinary", "large", "evolve", 1.1, 1.0),
    ("8 threads over an eighth of one", "threads", "evolve", 1.25, 1.1),
    ("Committed step of 8 servers, s", "pool", None, "", ""),
    ("The same over `evolve`", "pool", "evolve", 1.7, 1.3),
    ("Bytes sent a particle-step", "sent", None, 28, 16),
    ("Bytes written a particle-step", "written", None, 28, 16),
    ("Peak bytes of memory a particle", "memory", None, 300, 150),
    ("Start to step 0, in steps", "start", "pool", 20, 8),
    ("The main job: committed steps an hour", "hourly", None, "", ""),
)


def figure(value):
    return f"{value:.3g}" if value < 100 else f"{value:.0f}"


def print_table(binaries, results):
    print("| Measure | At most | Aim |", " | ".join(map(str, binaries)), "|")
    print("|---" * (3 + len(binaries)) + "|")
    for title, name, over, most, aim in TABLE:
        if {name, over or name} <= results[0][0].keys():
            cells = (", ".join(figure(found[name] / found.get(over, 1)) for found in runs) for runs in results)
            print(f"| {title} | {most} | {aim} |", " | ".join(cells), "|")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="*", type=Path, default=[Path(os.path.relpath(Build.binary))])
    parser.add_argument("--rows", nargs="+", choices=CORES_OF, default=CORES_OF, help="`native` always runs")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--large", type=whole, default=64_000_000, help="particles of the large run")
    parser.add_argument("--prototype", help="a command that takes a snapshot and --arch, and ends by printing seconds")
    add_common_options(parser)
    options = parser.parse_args()

    rows = [row for row in CORES_OF if row == "native" or row in options.rows]
    results = [[] for _ in options.binaries]
    for seed in range(options.seed, options.seed + options.repeats):
        for binary, runs in zip(options.binaries, results):
            with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
                build = Build(binary.resolve(), options.scratch)
                runs.append(Round(build, options, seed, folder).measure(rows, options.cores))
            print(binary, f"seed={seed}", *(f"{name}={figure(value)}" for name, value in runs[-1].items()), flush=True)
    print_table(options.binaries, results)


if __name__ == "__main__":
    main()
