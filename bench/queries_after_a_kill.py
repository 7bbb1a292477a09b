#!/usr/bin/python3
"""Times small queries on a local pool before and after one of its servers is killed.

Visitors stay on the steps that have been `latest`, and ask for lists of IDs and small cutouts. Every answer must equal
the first one to the same question. It prints one line of JSON. Set DRIFTWELL to time another program.
"""

import argparse
import json
import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.pool import Pool  # noqa: E402

QUERIES_A_SECOND = 5
SECONDS_AFTER = 15


def summary(times: list[float]) -> dict[str, float]:
    times = sorted(times)
    shares = {"median_s": 0.5, "p90_s": 0.9, "longest_s": 1}
    return {"queries": len(times)} | {name: round(times[int(at * (len(times) - 1))], 3) for name, at in shares.items()}


def measure(pool: Pool, particles: int, seconds: int) -> dict[str, object]:
    pool.wait_for_step(1)
    leader = pool.status()["leader"]
    front, victim = [server for server in pool.servers if server.name != leader][:2]
    chance = random.Random(1)
    selections = ["ids=" + ",".join(map(str, chance.sample(range(1, particles), 20))) for _ in range(4)]
    selections.append("sphere=-13,-3,0,0.3")
    steps: list[str] = []
    answers: dict[str, bytes] = {}
    statuses: list[int] = []

    def ask(path: str) -> float:
        began = time.monotonic()
        answer = pool.request(path, front)
        statuses.append(answer.status)
        assert answer.status != 200 or answers.setdefault(path, answer.body) == answer.body, path
        return time.monotonic() - began

    def visit(duration_s: int) -> list[float]:
        asked = []
        with ThreadPoolExecutor(32) as threads:
            for number in range(duration_s * QUERIES_A_SECOND):
                if victim.alive() and number % QUERIES_A_SECOND == 0:
                    latest = pool.request("/v1/steps/latest", front).headers["Driftwell-Step"]
                    steps.extend({latest} - set(steps))
                step = steps[number % len(steps)]
                asked.append(threads.submit(ask, f"/v1/steps/{step}/particles?format=json&{chance.choice(selections)}"))
                time.sleep(1 / QUERIES_A_SECOND)
        return [each.result() for each in asked]

    before = visit(seconds)
    victim.kill()
    after = visit(SECONDS_AFTER)
    return {"steps": steps, "before": summary(before), "after": summary(after), "statuses": Counter(statuses)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--particles", type=int, default=3_000_000)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=90, help="how long the run advances before the kill")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        with Pool(Path(folder) / "pool", "--ic", f"merger:n={options.particles}", "--servers", options.servers) as pool:
            print(json.dumps(measure(pool, options.particles, options.seconds)))


if __name__ == "__main__":
    main()
