#!/usr/bin/python3
"""Floods every server of a small pool with one token's requests, and prints what that costs the run and other users.

    bench/floods.py [--cores 0,1,2,3] [--client-cores 4,5] [--seconds 20] [--operator] [FLOOD...]

It starts a server with one thread and `--memory 1GiB` on each core, on loopback, and sends traffic only to those. The
program is $DRIFTWELL, or else the one in build/bin. Each flood's pace is compared with the pace just before it,
while another researcher asks already, and with the pace before any query.
"""

import argparse
import collections
import contextlib
import itertools
import json
import multiprocessing
import os
import re
import statistics
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.consortium import Consortium
from support.flooding import Flood, Flooding
from support.program import wait_until

KEPT_STEPS = 10  # Of a run that has ended, for the tracks.
# A token may first spend what it has saved up, which says nothing of a long flood.
WARM_UP_S = 6


def id_list(count):
    return ",".join(str(1 + 15 * number) for number in range(count)).encode()


FLOODS = {
    "commas": Flood("/v1/steps/latest/sums", 6, b"," * 2_400_000),
    "history": Flood("/v1/history?from=0", 4),
    "json-cutouts": Flood("/v1/steps/latest/particles?format=json&ids={n}", 26, id_list(99_999)),
    "tracks": Flood("/v1/runs/kept/tracks?ids={n}", 16, id_list(99_999)),
    "potentials": Flood("/v1/steps/latest/particles?fields=potential&ids={n}", 16, id_list(1000)),
    "force-checks": Flood("/v1/runs/kept/steps/0/force-check?count=10000&sample=0.9{n}", 8),  # Needs --operator.
    "status": Flood("/v1/status", 200),
    "metrics": Flood("/metrics", 16),
    "long-polls": Flood("/v1/history?from=999999999&wait=5", 300),
    "pictures": Flood("/v1/steps/latest/projection?pixels=2048&format=npy&width=9.{n}", 16),
    "large-cutouts": Flood("/v1/steps/latest/particles?sample=0.4{n}", 32),
    "downloads": Flood("/v1/steps/latest/download", 8),
    "pins": Flood("/v1/runs/kept/steps/0/pin?seconds=60", 16, b""),
    "long-urls": Flood("/v1/steps?" + "&".join(f"p{number}" for number in range(9000)), 16),
    "page": Flood("/", 16, token=""),
    "wrong-token": Flood("/v1/status", 64, token="wrong"),
    "hang-ups": Flood("/v1/status", 2, token="wrong", waits=False),
}


def peak_memory_bytes(server):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1])


def cpu_seconds(servers):
    """For each name of a thread, summed over the servers. Threads that have ended count as "request"."""
    def seconds(stat):
        return sum(map(int, stat.read_text().rpartition(") ")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    total = collections.Counter()
    for server in servers:
        total["request"] += seconds(Path(f"/proc/{server.pid}/stat"))
        for task in Path(f"/proc/{server.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name, spent = (task / "comm").read_text().strip(), seconds(task / "stat")
                total[name] += spent
                total["request"] -= spent
    return total


def busy_seconds(cores):
    """Of all processes on these cores. What the servers did not use shows how much other work disturbed them."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = sum(int(word) for row in rows if row[0] in [f"cpu{core}" for core in cores] for word in row[1:4])
    return ticks / os.sysconf("SC_CLK_TCK")


def flood_in_process(flood, host, token, seconds, results):
    with Flooding(flood, host, token) as flooding:
        time.sleep(seconds)
    results.put(flooding.statuses)


def pace_during(labs, seconds):
    """Returns the steps a second, and the percentage of the cores that each thread and all other programs took."""
    servers = labs.servers.values()
    first, began = labs.status()["step"], time.monotonic()
    cpu, busy = cpu_seconds(servers), busy_seconds(labs.cores)
    time.sleep(seconds)
    cpu = collections.Counter({name: spent - cpu[name] for name, spent in cpu_seconds(servers).items()})
    others = busy_seconds(labs.cores) - busy - cpu.total()
    steps, seconds = labs.status()["step"] - first, time.monotonic() - began
    shares = [*cpu.most_common(6), ("other programs", others)]
    return dict(steps_per_s=round(steps / seconds, 2),
                cpu_percent={name: round(100 * spent / seconds / len(servers)) for name, spent in shares})


def watch(labs, token, seconds, operators_token):
    """Plays another researcher, and an operator who may have the flood's token. Returns the pace and the answers."""
    answers, over = collections.defaultdict(list), threading.Event()

    def ask():
        for number, name in enumerate(itertools.cycle(labs.servers)):
            for kind, path, own_token in (("cutout", f"/v1/steps/latest/particles?sphere=1,0,0,0.1{number}", token),
                                          ("track", f"/v1/runs/kept/tracks?ids=1,2,{3 + number}", token),
                                          ("operators_status", "/v1/status", operators_token)):
                began = time.monotonic()
                try:
                    status = labs.request(name, path, token=own_token).status
                except OSError:
                    status = 0
                answers[kind].append((status, time.monotonic() - began))
            if over.wait(0.5):
                return

    researcher = threading.Thread(target=ask)
    researcher.start()
    pace = pace_during(labs, seconds)
    over.set()
    researcher.join()
    return pace, answers


def summarise(answers):
    waits = [wait for _, wait in answers]
    return dict(statuses=collections.Counter(status for status, _ in answers),
                median_ms=round(1000 * statistics.median(waits)), slowest_ms=round(1000 * max(waits)))


def measure(labs, name, ada, options, full_pace):
    servers, seconds = labs.servers.values(), options.seconds
    token = labs.issue_operators_token(name) if options.operator else labs.operate("token", name).stdout.strip()
    operators_token = token if options.operator else labs.token
    quiet, _ = watch(labs, ada, seconds / 2, operators_token)
    results = multiprocessing.Queue()
    for server in labs.servers:
        multiprocessing.Process(target=flood_in_process, daemon=True,
                                args=(FLOODS[name], labs.host(server), token, WARM_UP_S + seconds, results)).start()
    time.sleep(WARM_UP_S)
    flooded, answers = watch(labs, ada, seconds, operators_token)
    statuses = sum((results.get() for _ in servers), collections.Counter())
    labs.operate("revoke", "token", name)
    return dict(flood=name, percent_of_pace=round(100 * flooded["steps_per_s"] / quiet["steps_per_s"]),
                percent_of_pace_without_queries=round(100 * flooded["steps_per_s"] / full_pace["steps_per_s"]),
                peak_mb_so_far=max(map(peak_memory_bytes, servers)) // 10**6, flood_statuses=statuses,
                others={kind: summarise(each) for kind, each in answers.items()}, before=quiet, during=flooded)


def main():
    def numbers(text):
        return [int(word) for word in text.split(",")]

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("floods", nargs="*", metavar="FLOOD", help=f"any of {', '.join(FLOODS)} (default: all)")
    parser.add_argument("--cores", type=numbers, default=[0, 1, 2, 3], help="one for each server")
    parser.add_argument("--client-cores", type=numbers, help="default: all the others")
    parser.add_argument("--particles", default="1.6e6")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--operator", action="store_true", help="flood with an operator's token")
    options = parser.parse_args()
    if unknown := set(options.floods) - set(FLOODS):
        parser.error(f"there is no flood called {unknown.pop()}")
    os.sched_setaffinity(0, options.client_cores or os.sched_getaffinity(0) - set(options.cores))

    names = [f"s{core}" for core in options.cores]
    with tempfile.TemporaryDirectory() as folder, Consortium(folder, names[:3]) as labs:
        for name in names:
            labs.start(name, labs.invite(name), "--memory", "1GiB", *(["--found"] if name == names[0] else []))
        labs.wait_for_members(*names)
        labs.cores = options.cores
        for name, core in zip(names, options.cores):
            labs.servers[name].pin({core})
        model = f"plummer:n={options.particles},seed=1"
        labs.operate("submit", "--name", "kept", "--ic", model, "--keep-every", 1, "--steps", KEPT_STEPS - 1)
        wait_until(lambda: labs.status().get("step") == KEPT_STEPS - 1, "the kept steps")
        labs.operate("submit", "--name", "endless", "--ic", model)
        ada = labs.operate("token", "ada").stdout.strip()
        wait_until(lambda: (labs.status().get("step") or 0) >= 100, "the run to settle", 600)
        full_pace = pace_during(labs, options.seconds)
        print(json.dumps(dict(without_queries=full_pace)), flush=True)
        wait_until(lambda: labs.request(names[0], "/v1/runs/kept/tracks?ids=1").status == 200, "the first track")
        for name in options.floods or FLOODS:
            print(json.dumps(measure(labs, name, ada, options, full_pace)), flush=True)


if __name__ == "__main__":
    main()
