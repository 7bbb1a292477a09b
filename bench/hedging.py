#!/usr/bin/python3
"""Times the steps of a local pool in which one server after another is slow, and counts its hedged walks.

    bench/hedging.py --program build/bin/driftwell --servers 4 --particles 1000000 --speed 0.4 --spell 2
"""

import argparse
import json
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.pool import Pool  # noqa: E402
from throttle import Throttle  # noqa: E402

WARM_STEPS = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--particles", type=int, default=1_000_000, help="on each server")
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--speed", type=float, default=0.4, help="of the slow server; 1 gives a quiet pool")
    parser.add_argument("--spell", type=float, default=2, help="the mean seconds until the next server is drawn")
    parser.add_argument("--balance", default="adaptive")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, help="a file for the commits")
    options = parser.parse_args()
    chance = random.Random(options.seed)
    flags = ["--ic", f"merger:n={options.servers * options.particles},seed={options.seed}",
             "--servers", options.servers, "--balance", options.balance]
    with tempfile.TemporaryDirectory() as folder, Pool(Path(folder, "pool"), *flags, binary=options.program) as pool:
        pool.wait_for_step(WARM_STEPS, 300)
        while pool.step < WARM_STEPS + options.steps and pool.process.poll() is None:
            end = time.monotonic() + options.spell * chance.uniform(0.5, 1.5)
            with Throttle(chance.choice(pool.servers).pid, options.speed):
                while time.monotonic() < end and pool.step < WARM_STEPS + options.steps:
                    time.sleep(0.05)
        commits = pool.lines[WARM_STEPS + 1:]
    if options.out:
        options.out.write_text("".join(json.dumps(commit) + "\n" for commit in commits))
    costs = [commit["costs"] for commit in commits if "costs" in commit]
    print(json.dumps({"step_s": statistics.mean(commit["interval_s"] for commit in commits),
                      "hedges_asked": statistics.mean(each.get("hedges_asked", 0) for each in costs),
                      "hedges_used": statistics.mean(each.get("hedges_used", 0) for each in costs),
                      "hedge_bytes": statistics.mean(each["bytes"].get("hedge", 0) for each in costs),
                      "sent_bytes": statistics.mean(each["bytes"].get("sent", 0) for each in costs),
                      "digest": commits[options.steps - 1]["digest"]}))


if __name__ == "__main__":
    main()
