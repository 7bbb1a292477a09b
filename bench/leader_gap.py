#!/usr/bin/python3
"""Measures how long a local pool takes to show step 0, and the longest gap between steps once its leader is killed.

Give several programs to compare them. They take turns, and each run prints one line of JSON.
"""

import argparse
import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from local_run import pids_and_status

MODEL = "plummer:n=2000,seed=1"
KILL_AT, LAST_STEP = 100, 300


def kill_leader(folder: Path) -> None:
    pids, status = pids_and_status(folder)
    assert status["step"] < LAST_STEP - KILL_AT, "the run is too near its end to show a gap"
    os.kill(pids[status["leader"]], signal.SIGKILL)


def measure(program: str, servers: int, folder: Path) -> dict[str, object]:
    command = [program, "run", "--dir", str(folder), "--ic", MODEL, "--dt", "0.001", "--physics-version", "9",
               "--steps", str(LAST_STEP), "--servers", str(servers), "--threads", "1", "--json"]
    began = time.monotonic()
    shown_s = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as run:
        assert run.stdout
        for step in map(json.loads, run.stdout):
            shown_s.append(time.monotonic() - began)
            if step["step"] == KILL_AT:
                kill_leader(folder)
    assert run.returncode == 0
    gaps_s = [later - earlier for earlier, later in itertools.pairwise(shown_s)]
    return {"program": program, "step_0_s": round(shown_s[0], 2), "longest_gap_s": round(max(gaps_s[KILL_AT:]), 2),
            "last_digest": step["digest"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    for program in options.programs * options.repeats:
        with tempfile.TemporaryDirectory() as scratch:
            print(json.dumps(measure(program, options.servers, Path(scratch) / "run")), flush=True)


if __name__ == "__main__":
    main()
