#!/usr/bin/python3
"""Slows and pauses the servers of a run large enough for sorted steps and hedged queries, and checks the answers.

Visitors stay on steps that were once the latest. Each answer must equal NumPy's on the same step from `evolve`, and
scheduled snapshots must be whole while a lab is down. It needs root, and exits with 1 if anything was wrong.

    tests/faults/slow_holders.py --out /tmp/record --seed 1
"""

import argparse
import collections
import concurrent.futures
import functools
import json
import os
import sys
import types
from pathlib import Path

import numpy as np

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / folder) for folder in ("tests", "bench")]

from faults import answers, campaign, record, reference  # noqa: E402
from faults.catalogue import crashes, disks, network  # noqa: E402
from faults.stage import Stage  # noqa: E402
from support.pool import Pool, ask  # noqa: E402
from support.program import evolve_digests  # noqa: E402
from throttle import Throttle  # noqa: E402

VISITORS = 6
SNAPSHOT_EVERY = 150
SHARES = {"cutout": 20, "id_list": 40, "tracks": 10, "sums": 8, "profile": 4, "histogram": 3, "projection": 3,
          "rings": 3, "sky": 9}


class Visitor(record.Researcher):
    def run(self):
        while not self.recorder.stopping.wait(self.random.expovariate(1)):
            kind = self.random.choices(list(SHARES), SHARES.values())[0]
            url = self.random.choice(self.options.urls)
            self.recorder.ask(self.name, url, kind, *getattr(self, kind)(), timeout_s=20)

    def sky(self):
        observer = record.listed(*self.place()[:2], 0, 10, 200, 5)
        return self.about_a_step(f"sums?observer={observer}&cut=l:-40:60,b:-10:35,vlos:-50:"), record.keep_json


def judge_sky(exchange, query, particles):
    """The observer is in the plane z = 0."""
    place, motion = answers.numbers(query["observer"]).reshape(2, 3)
    offset, ahead = particles["position"] - place, -place / np.linalg.norm(place)
    distance = np.linalg.norm(offset, axis=1)
    longitude = np.degrees(np.arctan2(offset @ np.cross([0, 0, 1], ahead), offset @ ahead))
    latitude = np.degrees(np.arcsin(offset[:, 2] / distance))
    receding = np.sum(offset * (particles["velocity"] - motion), axis=1) / distance
    chosen = (-40 <= longitude) & (longitude < 60) & (-10 <= latitude) & (latitude < 35) & (receding >= -50)
    return answers.judge_sums(exchange, query, particles[chosen])


def crawl(stage):
    victim = stage.anyone()
    with Throttle(victim.server.pid, stage.random.choice([0.05, 0.15, 0.3])) as throttle:
        stage.note("slow", name=victim, speed=throttle.speed)
        stage.linger(10, 15)


def hiccup(stage):
    """Pauses that are long enough for a hedge, and mostly too short for a new epoch."""
    for _ in range(15):
        victim = stage.anyone()
        victim.pause()
        stage.linger(0.2, 0.9)
        victim.wake()
        stage.linger(0, 0.6)


def kill_beside_a_slow_server(stage):
    slow = stage.anyone()
    victim = stage.random.choice(stage.others(stage.lab_of(slow)))
    with Throttle(slow.server.pid, 0.2):
        stage.linger(1, 4)
        victim.cut_power()
        stage.linger(3, 6)
    victim.start()


def fetch_snapshots_without_a_lab(stage):
    def listing(machine):
        answer = stage.pool.request("/v1/snapshots", machine.server)
        return json.loads(answer.body) if answer.status == 200 else None

    whole = stage.expect(lambda: (got := listing(stage.anyone())) and got["files"] and not got["pending"] and got,
                         "the snapshots to have their copies")
    lab = stage.lab_of(stage.anyone())
    for machine in lab:
        machine.cut_power()
    stage.expect_progress()
    files = {file["name"]: file for file in stage.expect(lambda: listing(stage.others(lab)[0]), "a listing")["files"]}
    for name in (file["name"] for file in whole["files"]):
        assert name in files, f"{name} is not listed without {lab}"
        (stage.scratch / name).write_bytes(ask(files[name]["url"], stage.pool.token, None, 60).body)
    for first in stage.scratch.glob("snapshot_*.0.hdf5"):
        stage.snapshots.append((int(first.name[9:15]), evolve_digests(first, 0)[0]))
    for file in stage.scratch.glob("snapshot_*"):
        file.unlink()
    stage.start(lab)


FAULTS = [crawl, crawl, hiccup, hiccup, kill_beside_a_slow_server, crashes.pause_worker, network.cut_off_lab,
          disks.return_on_old_disk, disks.return_on_empty_disk]


def suffer(stage, options):
    os.environ["DRIFTWELL_TOKEN"] = stage.pool.token
    recorder = record.Recorder(types.SimpleNamespace(
        out=stage.out / "clients.jsonl", ca=None, seed=options.seed, extent=60, bytes_per_s=1e6,
        max_id=options.particles, urls=[machine.url for machine in stage.machines]))
    with concurrent.futures.ThreadPoolExecutor(VISITORS) as executor:
        visits = [executor.submit(Visitor(recorder, number).run) for number in range(VISITORS)]
        try:
            stage.expect_health()
            for fault in [*stage.random.sample(FAULTS, len(FAULTS)), fetch_snapshots_without_a_lab]:
                campaign.inflict(stage, fault)
        except (TimeoutError, AssertionError) as failure:
            stage.note("stall", what=str(failure), status=stage.pool.status())
            yield str(failure)
        finally:
            recorder.stopping.set()
    for visit in visits:
        visit.result()


def judge(exchange, particles, _):
    if complaint := answers.judge(exchange, particles):
        yield f"{exchange['url']}{exchange['path']} at {exchange['sent']}: {complaint}"


def check(stage, ic):
    exchanges = [json.loads(line) for line in (stage.out / "clients.jsonl").read_text().splitlines()]
    tasks, named_at = collections.defaultdict(list), {}
    for exchange in exchanges:
        asked = exchange["path"].split("/")[3] if exchange["kind"] != "tracks" else ""
        if exchange["status"] == 200:
            named_at[str(exchange.get("step"))] = exchange["sent"]
            if asked.isdigit() and exchange["step"] != int(asked):
                yield f"{exchange['path']} is about step {exchange['step']}"
            for step in answers.steps_covered(exchange):
                tasks[step].append(functools.partial(judge, {**exchange, "step": step}))
        elif exchange["status"] not in (0, 429, 503):
            is_owed = asked == "latest" or exchange["got"] < named_at.get(asked, 0) + 30
            if is_owed and (exchange["status"] != 404 or not asked.isdigit()) or exchange["status"] not in (404, 410):
                yield f"refused: {exchange}"
    lines, complaints = reference.replay(ic, [], max(stage.pool.step, *tasks), tasks)
    yield from complaints
    for step, digest in [*enumerate(stage.pool.digests), *stage.snapshots]:
        if digest != lines[step]["digest"]:
            yield f"step {step} has the digest {digest}, and not that of evolve"
    print(f"{stage.pool.step} steps, {len(stage.snapshots)} snapshots, answers about",
          len(tasks), "steps, statuses", dict(collections.Counter(exchange["status"] for exchange in exchanges)))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--particles", type=int, default=550_000)
    parser.add_argument("server_flags", nargs="*", help="more flags for every server, after --")
    options = parser.parse_args()
    out, ic = campaign.prepare(options.out), f"merger:n={options.particles},seed={options.seed}"
    answers.JUDGES["sky"] = judge_sky
    with Pool(out / "run", "--ic", ic, "--servers", 5, "--snapshot-every", SNAPSHOT_EVERY) as pool:
        for server in pool.servers:
            server.command += options.server_flags
            if "--snapshot-dir" in server.command:  # `run` gives them all the same one.
                server.command[server.command.index("--snapshot-dir") + 1] = str(server.dir / "snapshots")
        stage = Stage(pool, out, options.seed)
        stage.snapshots = []
        complaints = list(suffer(stage, options))
        campaign.save_commits(pool, out)
        stage.look_for_crashes()
    complaints += [*stage.crashes, *check(stage, ic)]
    print("\n".join(complaints) or "Nothing was wrong.")
    return 1 if complaints else 0


if __name__ == "__main__":
    sys.exit(main())
