"""The driftwell program, and its commands that end by themselves."""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("DRIFTWELL") or ROOT / "build/bin/driftwell").resolve()
# The same program with the faults of pass_faults.cpp.
FAULTY_BINARY = BINARY.with_name("driftwell_with_faults")

# Long enough for a busy two-core machine. It only ends a test that hangs.
TIMEOUT_S = 240


def wait_until(condition, what, timeout_s=TIMEOUT_S):
    """Polls until `condition()` is true, and returns its value."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {what}")
        time.sleep(0.05)
    return value


def driftwell(*arguments, check=True, env=None, timeout_s=TIMEOUT_S, binary=None):
    """Runs a command to its end, and returns the CompletedProcess. `env` adds to the environment."""
    command = [str(binary or BINARY), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, env={**os.environ, **(env or {})})
    assert not check or done.returncode == 0, f"{' '.join(command)} gave status {done.returncode}:\n{done.stderr}"
    return done


def json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def evolve_digests(ic, steps, *flags):
    """The digests of steps 0 to `steps`, computed in one process with no faults."""
    threads = [] if "--threads" in flags else ["--threads", 2]
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder) / "out.hdf5"
        done = driftwell("evolve", "--ic", ic, "--steps", steps, "--out", out, "--json", *threads, *flags)
    return [line["digest"] for line in json_lines(done.stdout)]
