#!/usr/bin/python3
"""Force errors in many compound scenes, against direct sums. Prints a line for each seed, with each error as a share of
its limit, and exits with 1 if any is over 1. A scene takes about five seconds of one core.

    bench/scene_survey.py --first-seed 10000 --scenes 300 > survey.tsv
"""

import argparse
import concurrent.futures
import functools
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support import scene_errors, scenes  # noqa: E402


def survey(arguments: argparse.Namespace, library: Path, seed: int) -> tuple[dict[str, float], str]:
    scene = scenes.scene(seed, arguments.fewest, arguments.most)
    flags = ["--physics-version", arguments.physics_version] if arguments.physics_version else []
    with tempfile.TemporaryDirectory() as folder:
        shares = scene_errors.shares_of_limits(library, scene.workload, scene.accuracy, Path(folder), *flags)
    return shares, f"{len(scene.workload.snapshot)}\t{scene.accuracy:g}\t{scene}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--first-seed", type=int, required=True)
    parser.add_argument("--scenes", type=int, default=300)
    parser.add_argument("--fewest", type=float, default=2e5, help="particles in a scene")
    parser.add_argument("--most", type=float, default=4e5)
    parser.add_argument("--physics-version", type=int)
    parser.add_argument("--jobs", type=int, default=8)
    arguments = parser.parse_args()

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.scenes)
    worst: dict[str, float] = {}
    missed = []
    with tempfile.TemporaryDirectory() as folder, concurrent.futures.ProcessPoolExecutor(arguments.jobs) as jobs:
        of_seed = functools.partial(survey, arguments, scene_errors.compile_sums(Path(folder)))
        for seed, (shares, description) in zip(seeds, jobs.map(of_seed, seeds)):
            if not worst:
                print("seed", *shares, "particles", "accuracy", "scene", sep="\t")
            print(seed, *(f"{share:.2f}" for share in shares.values()), description, sep="\t", flush=True)
            worst = {name: max(share, worst.get(name, 0)) for name, share in shares.items()}
            if max(shares.values()) > 1:
                missed.append(seed)
    print("worst", *(f"{share:.2f}" for share in worst.values()), sep="\t")
    if missed:
        sys.exit(f"These seeds miss a limit: {missed}")


if __name__ == "__main__":
    main()
