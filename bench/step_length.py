#!/usr/bin/python3
"""Measures what a time step longer than the advised one costs, in energy and in the inner profile.

    bench/step_length.py build/bin/driftwell > runs.jsonl
    bench/step_length.py --table runs.jsonl
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import Any

import h5py
import numpy as np

# Each model, its softening, and for how long it runs.
MODELS = {
    "galaxy": ("galaxy:n=4e4,star_fraction=0.5", 0.1, 0.5),
    "encounter": ("encounter:n=4e4,1.star_fraction=0.5,2.mass_factor=0.5,2.inclination=60,2.pericentre=10,"
                  "2.separation=25,2.star_fraction=0.5", 0.1, 0.5),
    "plummer": ("plummer:n=4e4", 0.8, 1.0),
}
FACTORS = (0.5, 1, 2, 3, 4)  # Of the step that is advised at the start. The first is the reference.
RADII = (2, 4, 10)  # In softening lengths.
SNAPSHOTS, AVERAGED = 40, 12


def evolve(program: str, *flags: object) -> list[dict[str, Any]]:
    command = [program, "evolve", "--json", "--threads", "1", *map(str, flags)]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()
    return [step for step in map(json.loads, lines) if step.get("energy") is not None]


def inner_counts(path: Path, softening: float) -> list[int]:
    """The numbers of particles about the deepest nucleus."""
    with h5py.File(path) as file:
        groups = [file[name] for name in file if name.startswith("PartType")]
        places = np.concatenate([group["Coordinates"][:] for group in groups])
        potential = np.concatenate([group["Potential"][:] for group in groups])
    deepest = places[np.argsort(potential)[:100]]
    centre = deepest[np.linalg.norm(deepest - deepest[0], axis=1) < 5 * softening].mean(axis=0)
    distances = np.linalg.norm(places - centre, axis=1)
    return [int((distances < radius * softening).sum()) for radius in RADII]


def measure(program: str, seed: int, model: str, factor: float) -> dict[str, Any]:
    text, softening, duration = MODELS[model]
    start = ("--ic", f"{text},seed={seed}", "--softening", softening)
    dt = factor * evolve(program, *start, "--steps", 1, "--out", "/dev/null")[0]["advised_dt"]
    count = round(duration / dt)
    with tempfile.TemporaryDirectory() as folder:
        steps = evolve(program, *start, "--dt", dt, "--steps", count, "--snapshot-every", round(count / SNAPSHOTS),
                       "--forces", "--out", f"{folder}/s.hdf5")
        counts = [inner_counts(path, softening) for path in sorted(Path(folder).glob("s_*.hdf5"))[-AVERAGED:]]
    energies = np.array([step["energy"] for step in steps])
    return {"model": model, "seed": seed, "factor": factor, "dt": dt,
            "energy_error": np.abs(energies / energies[0] - 1).max(),
            "inner_counts": np.mean(counts, axis=0).round(1).tolist()}


def print_table(runs: list[dict[str, Any]]) -> None:
    """Each figure is a range over the seeds. The counts are over those of the same seed's shortest step."""
    reference = {(run["model"], run["seed"]): run["inner_counts"] for run in runs if run["factor"] == FACTORS[0]}
    for model, factor in product(MODELS, FACTORS):
        own = [run for run in runs if (run["model"], run["factor"]) == (model, factor)]
        errors = [run["energy_error"] for run in own]
        changes = np.array([np.divide(run["inner_counts"], reference[model, run["seed"]]) - 1 for run in own])
        cells = [f"{column.mean():+.0%} ({column.min():+.0%} to {column.max():+.0%})" for column in changes.T]
        print(f"| {model} | {factor} | {min(errors):.1e} to {max(errors):.1e} | {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("path", help="the program, or with --table its results")
    parser.add_argument("--table", action="store_true")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103, 104])
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_args()
    if options.table:
        return print_table([json.loads(line) for line in Path(options.path).read_text().splitlines()])
    with ThreadPoolExecutor(options.jobs) as pool:
        for run in pool.map(lambda case: measure(options.path, *case), product(options.seeds, MODELS, FACTORS)):
            print(json.dumps(run), flush=True)


if __name__ == "__main__":
    main()
