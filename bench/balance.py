#!/usr/bin/python3
"""Measures balancing on real server processes, each pinned to a core of this machine, with one thread.

    balance.py --cores 4-19                     every case, adaptive beside an equal split
    balance.py --cores 4-11 drop hot -v         two cases, with a line for each step

"Ideal" is the mean step of the same pool when it is even and unthrottled, scaled by total work over total speed.
Every case's digests are checked against those of that even run.
"""

import argparse
import contextlib
import random
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from support.pool import Pool  # noqa: E402
from support.program import FAULTY_BINARY  # noqa: E402
from throttle import Throttle  # noqa: E402
from timed import LONG_WAIT_S, core_list  # noqa: E402

SETTLING_STEPS = 25
EXPENSIVE_FACTOR = 30


class Trial:
    """One pool, stepping, with its servers pinned. `throttle` slows one until the trial ends."""

    def __init__(self, bench, mode, **pool_options):
        self.bench = bench
        self._stack = contextlib.ExitStack()
        options = bench.options
        folder = Path(self._stack.enter_context(tempfile.TemporaryDirectory(dir=options.scratch)))
        servers = len(options.cores)
        self.count = int(options.particles * servers)
        self.ic = f"merger:n={self.count},seed={options.seed}"
        self.pool = self._stack.enter_context(
            Pool(folder / "run", "--ic", self.ic, "--servers", servers, "--labs", options.labs, "--balance", mode,
                 **pool_options))

    def __enter__(self):
        try:
            self.pool.wait_for_step(0, LONG_WAIT_S)
        except BaseException:
            self._stack.close()
            raise
        for server, core in zip(self.pool.servers, self.bench.options.cores):
            server.pin({core})
        return self

    def __exit__(self, failure, *_):
        with self._stack:
            known = self.bench.digests.setdefault(self.ic, {})
            for line in [] if failure else self.pool.lines:
                assert known.setdefault(line["step"], line["digest"]) == line["digest"], f"step {line['step']} differs"

    def workers(self):
        """The servers other than the leader, in a random order."""
        leader = self.pool.status()["leader"]
        others = [server for server in self.pool.servers if server.name != leader]
        return random.Random(self.bench.options.seed).sample(others, len(others))

    def throttle(self, server, speed):
        self._stack.enter_context(Throttle(server.pid, speed))

    def run(self, steps):
        """Returns the seconds between the commits of the next steps."""
        first = self.pool.step + 1
        for step in range(first, first + steps):
            self.pool.wait_for_step(step, LONG_WAIT_S)
            if self.bench.options.verbose:
                self.describe(step)
        return [self.pool.arrivals[step] - self.pool.arrivals[step - 1] for step in range(first, first + steps)]

    def describe(self, step):
        servers = (self.pool.status() or {}).get("servers", [])
        loads = " ".join(f"{s.get('particles', 0) / 1e3:.0f}k/{s.get('busy_s', 0):.2f}" for s in servers)
        print(f"  {step:4} {self.pool.arrivals[step] - self.pool.arrivals[step - 1]:5.2f} s  {loads}", flush=True)

    def settled(self):
        """The mean step, once the balancer has had time to settle."""
        self.run(SETTLING_STEPS)
        return statistics.mean(self.run(self.bench.options.steps))


class Bench:
    def __init__(self, options):
        self.options = options
        self.servers = len(options.cores)
        self.digests = {}
        with Trial(self, "adaptive") as trial:
            self.even_s = trial.settled()
            seconds = trial.pool.status()["costs"]["seconds"]
        self.force_share = seconds["forces"] / self.even_s

    def even(self, mode):
        with Trial(self, mode) as trial:
            return f"{trial.settled() / self.even_s:.2f} of ideal"

    def slow(self, mode):
        speeds = [0.5] * round(self.servers / 4) + [0.1] * max(1, round(self.servers / 20))
        ideal_s = self.even_s * self.servers / (self.servers - len(speeds) + sum(speeds))
        with Trial(self, mode) as trial:
            for server, speed in zip(trial.workers(), speeds):
                trial.throttle(server, speed)
            step_s = trial.settled() if mode == "adaptive" else statistics.mean(trial.run(8)[3:])
        return f"{step_s / ideal_s:.2f} of ideal"

    def hot(self, mode):
        ideal_s = self.even_s * (1 + (EXPENSIVE_FACTOR - 1) * self.force_share / self.servers)
        with Trial(self, mode, binary=FAULTY_BINARY, env={"DRIFTWELL_EXPENSIVE_REGION": str(EXPENSIVE_FACTOR)}) as trial:
            step_s = trial.settled() if mode == "adaptive" else statistics.mean(trial.run(10))
        return f"{step_s / ideal_s:.2f} of ideal"

    def drop(self, mode):
        ideal_s = self.even_s * self.servers / (self.servers - 1 + self.options.drop_to)
        with Trial(self, mode) as trial:
            trial.run(SETTLING_STEPS)
            trial.throttle(trial.workers()[0], self.options.drop_to)
            times = trial.run(12 if mode == "adaptive" else 4)
        return "steps over ideal: " + " ".join(f"{step_s / ideal_s:.2f}" for step_s in times)

    def pause(self, mode):
        with Trial(self, mode) as trial:
            trial.run(SETTLING_STEPS)
            first, start = trial.pool.step, time.monotonic()
            for minute, server in enumerate(trial.workers()[:2], 1):
                server.signal(signal.SIGSTOP)
                time.sleep(10)
                server.signal(signal.SIGCONT)
                while time.monotonic() < start + 60 * minute:
                    trial.run(1)
            lost = 1 - (trial.pool.step - first) * self.even_s / (time.monotonic() - start)
        return f"{100 * lost:.1f}% of steps lost"


CASES = {
    "even": "An even pool",
    "slow": "A quarter at half speed, a twentieth at a tenth",
    "hot": "A moving region at 30 times the force work",
    "drop": "One server's speed drops",
    "pause": "One pause of 10 s a minute",
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", help=f"any of {', '.join(CASES)} (default: all)")
    parser.add_argument("--cores", type=core_list, required=True, help="one for each server, such as 4-19")
    parser.add_argument("--particles", type=float, default=2e6, help="for each server")
    parser.add_argument("--labs", type=int, default=4)
    parser.add_argument("--steps", type=int, default=40, help="measured in each case")
    parser.add_argument("--drop-to", type=float, default=0.1, help="the speed in the case 'drop'")
    parser.add_argument("--modes", default="adaptive,fixed")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--scratch", help="where the servers keep their data")
    parser.add_argument("-v", "--verbose", action="store_true")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")

    bench = Bench(options)
    print(f"{bench.servers} servers, {options.particles:g} particles each, seed {options.seed}: "
          f"an even step takes {bench.even_s:.3f} s, {100 * bench.force_share:.0f}% of it in forces", flush=True)
    for case in options.cases or CASES:
        for mode in options.modes.split(","):
            print(f"{CASES[case]:<50}{mode:<10}{getattr(bench, case)(mode)}", flush=True)


if __name__ == "__main__":
    main()
