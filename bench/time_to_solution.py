#!/usr/bin/python3
"""Times `evolve` with six threads, and a durable pool of three servers with two, to one simulated time.

    taskset -c 0-5 bench/time_to_solution.py build/bin/driftwell ordinary small holes

Loading is not timed, and the first step counts as an average one. Each time step is just under the advised one.
"""

import argparse
import json
import subprocess
import tempfile

ENCOUNTER = "encounter:n=2e6,2.mass_factor=0.5,2.inclination=60,2.pericentre=10,2.separation=25"
SMALL = ENCOUNTER + ",softening=0.006"
HOLES = SMALL + ",1.black_hole_mass=0.01,2.black_hole_mass=0.01"
# The model, the simulated time, the number of steps, and further flags.
CASES = {
    "ordinary": (ENCOUNTER, 2.048e-2, 128, ""),
    "small": (SMALL, 5.12e-3, 128, ""),
    "holes": (HOLES, 2.048e-3, 58, "--hole-substeps 6"),
    "holes-once": (HOLES, 2.048e-3, 58, "--hole-substeps 6 --hole-recoil once"),
    "holes-shared": (HOLES, 2.048e-3, 256, ""),
}


def measure(command: list[str], case: str, seed: int) -> str:
    model, duration, count, flags = CASES[case]
    physics = f"--ic {model},seed={seed} --dt {duration / count} --steps {count} {flags} --json".split()
    output = subprocess.run([*command, *physics], check=True, capture_output=True, text=True).stdout
    steps = [step for step in map(json.loads, output.splitlines()) if step.get("step")]
    time_s = (steps[-1]["wall_s"] - steps[0]["wall_s"]) * count / (count - 1)
    error = max(abs(step["energy"] / steps[0]["energy"] - 1) for step in steps)
    coarseness = max(duration / count / step["advised_dt"] for step in steps)
    phases = " ".join(f"{phase} {1e3 * sum(step['costs']['seconds'].get(phase, 0) for step in steps) / count:.0f}"
                      for phase in steps[-1]["costs"]["seconds"])
    digest = steps[-1]["digest"][:8]
    return f"{time_s:.2f} s, energy {error:.1e}, dt {coarseness:.2f} of advised, {digest}; ms: {phases}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--seed", type=int, default=41)
    parser.add_argument("--only-pool", action="store_true")
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory() as folder:
            ways = {"pool": ["run", "--dir", f"{folder}/pool", "--servers", "3", "--threads", "2"]}
            if not options.only_pool:
                ways["evolve"] = ["evolve", "--threads", "6", "--out", "/dev/null"]
            for way, words in ways.items():
                print(case, way, measure([options.program, *words], case, options.seed), flush=True)


if __name__ == "__main__":
    main()
