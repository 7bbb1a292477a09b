#!/usr/bin/python3
"""One round of all figures under "Time to solution" in the guide, side by side on 24 cores. It takes two minutes.

    bench/release_table.py build/bin/driftwell --seed 7
    bench/release_table.py release-0.5/driftwell --seed 7 --holes holes-shared
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

from time_to_solution import measure

# The particles, the steps and further flags of `evolve` on one thread.
SINGLES = {"2M": ("2e6", 24, ""), "2M at 6 pc": ("2e6", 24, "--softening 0.006"), "32M": ("32e6", 3, "")}


def one_thread(program: str, core: int, name: str, simd: str, seed: int) -> str:
    count, steps, flags = SINGLES[name]
    words = f"evolve --ic merger:n={count},seed={seed} --steps {steps} {flags} --threads 1 --out /dev/null --json"
    output = subprocess.run(["taskset", "-c", str(core), program, *words.split()], check=True, capture_output=True,
                            text=True, env=os.environ | {"DRIFTWELL_SIMD": simd}).stdout
    times_s = [step["interval_s"] for step in map(json.loads, output.splitlines()) if step.get("step")]
    return f"{name}, at most {simd}: {statistics.median(times_s):.3f} s"


def six_cores(program: str, first_core: int, case: str, seed: int) -> str:
    pinned = ["taskset", "-c", f"{first_core}-{first_core + 5}", program]
    with tempfile.TemporaryDirectory() as folder:
        ways = {"pool": ["run", "--dir", f"{folder}/pool", "--servers", "3", "--threads", "2"]}
        if case == "ordinary":
            ways["evolve"] = ["evolve", "--threads", "6", "--out", "/dev/null"]
        return "\n".join(f"{case} {way} {measure(pinned + words, case, seed).split(';')[0]}"
                         for way, words in ways.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--seed", type=int, default=41)
    parser.add_argument("--holes", choices=["holes", "holes-once", "holes-shared"], default="holes")
    options = parser.parse_args()
    singles = [(name, simd) for name in SINGLES for simd in ("avx512", "avx2")]
    with ThreadPoolExecutor(3 + len(singles)) as executor:
        jobs = [executor.submit(six_cores, options.program, 6 * i, case, options.seed)
                for i, case in enumerate(["ordinary", "small", options.holes])]
        jobs += [executor.submit(one_thread, options.program, 18 + i, name, simd, options.seed)
                 for i, (name, simd) in enumerate(singles)]
        for job in jobs:
            print(job.result(), flush=True)


if __name__ == "__main__":
    main()
