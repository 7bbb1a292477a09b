#!/usr/bin/python3
"""Times and checks runs that are too large to export, on a live pool.

    large_pool.py --pool DIR submit commits.jsonl --steps 40 -- --ic merger:n=2e9
    large_pool.py --pool DIR follow commits.jsonl --seconds 200       the run that is already going
    large_pool.py --pool DIR check

`submit` and `follow` record every commit, check its N and its identity sum, and print the summary of follow.py.
`check` compares a sample of answers with each other, and the last step's forces with direct summation. The run must
have ended, and its last step but one must be kept, as with `--steps 40 -- --keep-every 39`.
"""

import argparse
import io
import json
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

from day.client import CommitRecorder
from follow import summarise
from pool_client import Connection, Pool, PoolError
from query_check import RECORD, joined_by_id, within

SAMPLE_PARTICLES = 200_000
CUTOUT_PARTICLES = 300_000
LISTED_IDS = 1000
PROFILE_BINS = 8
QUERY_LIMIT_S = 120

Commit = dict[str, Any]


def read_commits(path: Path) -> list[Commit]:
    return sorted(map(json.loads, path.read_text().splitlines()), key=lambda commit: commit["step"])


def record(pool: Pool, options: argparse.Namespace) -> bool:
    deadline = time.monotonic() + options.seconds
    with CommitRecorder(pool, Connection(pool).json("status")["run"]["id"], options.file) as recorder:
        while recorder.newest < options.steps and time.monotonic() < deadline:
            time.sleep(0.2)
    commits = read_commits(options.file)
    if len(commits) < 2:
        raise PoolError(f"No step was committed in {options.seconds:g} s")
    print(json.dumps(summarise(commits)))
    changed = sum((commit["n"], commit["identity"]) != (commits[0]["n"], commits[0]["identity"]) for commit in commits)
    print(f"N is {commits[0]['n']}. It or the identity sum changed in {changed} of {len(commits)} commits.")
    differing = len(recorder.disagreements)
    if options.reference:
        digests = {commit["step"]: commit["digest"] for commit in read_commits(options.reference)}
        shared = [commit for commit in commits if commit["step"] in digests]
        differing += sum(commit["digest"] != digests[commit["step"]] for commit in shared)
        print(f"{differing} of {len(shared)} digests differ from those of {options.reference.name}.")
    return not changed and not differing


def submit(pool: Pool, options: argparse.Namespace) -> bool:
    name = options.file.stem
    pool.command("submit", "--pool", pool.folder, "--name", name, "--steps", options.steps, *options.flags)
    # The recorder follows the default run, which this one becomes with its first commit.
    connection = Connection(pool)
    deadline = time.monotonic() + options.seconds
    while (connection.json(f"runs/{name}/status", patience_s=options.seconds).get("step") or 0) < 1:
        if time.monotonic() > deadline:
            raise PoolError(f"The run made no step in {options.seconds:g} s")
        time.sleep(0.5)
    return record(pool, options)


def check_forces(pool: Pool, step: int, count: int) -> bool:
    answer = json.loads(pool.command("query", "--from", pool.folder, "force-check", f"count={count}", "--step", step))
    print(f"The force error of {count} particles at step {step} is {answer['median_error']:.1e} at the median, "
          f"and {answer['p99_error']:.1e} at the 99th percentile.")
    return answer["median_error"] <= 1e-3 and answer["p99_error"] <= 5e-3


def check_answers(connection: Connection, step: int, n: int, places: int) -> bool:
    """A sample, a cutout, a list of IDs and a profile take different paths through the pool, and must agree."""

    def ask(kind: str, **parameters: Any) -> bytes:
        return connection.fetch(f"steps/{step}/{kind}", parameters, timeout_s=QUERY_LIMIT_S)[1]

    def particles(**selection: Any) -> Any:
        return joined_by_id([np.load(io.BytesIO(ask("particles", format="npy", **selection))).view(RECORD)])

    sample = particles(sample=min(1, SAMPLE_PARTICLES / n))
    chance = np.random.default_rng(step)
    listed = joined_by_id([chance.choice(sample, LISTED_IDS, replace=False)])
    ids = ",".join(map(str, listed["id"])).encode()
    found = connection.fetch(f"steps/{step}/particles", dict(format="npy"), b"[" + ids + b"]", timeout_s=QUERY_LIMIT_S)
    results = {"count": json.loads(ask("sums"))["count"] == n,
               "ids": np.load(io.BytesIO(found[1])).tobytes() == listed.tobytes()}
    for place, centre in enumerate(chance.choice(sample, places)["position"]):
        distances = np.sort(np.linalg.norm(sample["position"] - centre, axis=1))
        radius = 1.001 * distances[min(len(sample) // 2, CUTOUT_PARTICLES * len(sample) // n)]
        cutout = particles(sphere=[*centre, radius])
        results[f"cutout {place}"] = np.array_equal(cutout[np.isin(cutout["id"], sample["id"])],
                                                    within(sample, centre, radius))
        profile = json.loads(ask("profile", centre=list(centre), rmin=radius / 10, rmax=radius, bins=PROFILE_BINS))
        mass, _ = np.histogram(np.linalg.norm(cutout["position"] - centre, axis=1),
                               np.geomspace(radius / 10, radius, PROFILE_BINS + 1), weights=cutout["mass"])
        results[f"profile {place}"] = np.allclose(mass, profile["mass"], rtol=1e-8, atol=0)
    wrong = [name for name, is_right in results.items() if not is_right]
    print(f"{len(wrong)} of {len(results)} answers disagree with the others. The largest listed ID is "
          f"{listed['id'].max()}.", *wrong, flush=True)
    return not wrong


def check(pool: Pool, options: argparse.Namespace) -> bool:
    connection = Connection(pool)
    status = connection.json("status")
    return all([check_answers(connection, status["step"], status["n"], options.places),
                check_forces(pool, status["step"] - 1, options.forces)])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/driftwell")
    parser.add_argument("--pool", type=Path, required=True, help="the operator's folder")
    commands = parser.add_subparsers(required=True)
    for name, action in (("submit", submit), ("follow", record)):
        command = commands.add_parser(name)
        command.set_defaults(action=action)
        command.add_argument("file", type=Path, help="for the commits; a new run is named after it")
        command.add_argument("--steps", type=int, default=10**9, help="the last step")
        command.add_argument("--seconds", type=float, default=900, help="stop recording after this long")
        command.add_argument("--reference", type=Path, help="the commits of another run, to compare digests with")
    command = commands.add_parser("check")
    command.set_defaults(action=check)
    command.add_argument("--places", type=int, default=3)
    command.add_argument("--forces", type=int, default=500, help="particles whose forces are checked")
    own_count = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    return parser.parse_args(sys.argv[1:own_count], argparse.Namespace(flags=sys.argv[own_count + 1:]))


def main() -> int:
    options = parse_options()
    pool = Pool(options.program, options.pool, [])
    servers = json.loads(pool.command("status", "--from", pool.folder, "--json"))["servers"]
    pool.urls = [server["url"] for server in servers if server["state"] in ("idle", "working")]
    print(f"{len(pool.urls)} servers are up.", flush=True)
    return 0 if options.action(pool, options) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except PoolError as error:
        sys.exit(str(error))
