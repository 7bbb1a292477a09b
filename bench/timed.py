"""One build of the program, timed on chosen cores: what main_job.py and speed_table.py share."""

import dataclasses
import os
import re
import statistics
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.pool import Pool  # noqa: E402
from support.program import BINARY, driftwell, json_lines  # noqa: E402

LONG_WAIT_S = 3600
REFERENCE_COUNT = 2e6  # The usual softening and time step suit this many particles.


def whole(text):
    """A count such as 2e6."""
    return int(float(text))


def core_list(text):
    """Cores such as 0-7,16."""
    spans = (part.split("-") for part in text.split(","))
    return [core for span in spans for core in range(int(span[0]), int(span[-1]) + 1)]


def add_common_options(parser):
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(4)), help="default: a new one")
    parser.add_argument("--steps", type=int, default=64)
    parser.add_argument("--particles", type=whole, default=2_000_000, help="for each server")
    parser.add_argument("--cores", type=core_list, default=sorted(os.sched_getaffinity(0)), help="such as 0-7,16")
    parser.add_argument("--scratch", help="the folder for runs, on the disk that is to be timed")


def median_step_s(lines):
    return statistics.median(line["interval_s"] for line in lines if line["step"] > 0)


def digests(lines):
    return [line["digest"] for line in lines]


@dataclasses.dataclass
class PoolRun:
    lines: list  # One for each step, from 0.
    peak_bytes_a_particle: float  # The median server's peak resident memory, over an equal share of the particles.


def _peak_bytes(pid):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@dataclasses.dataclass(frozen=True)
class Build:
    """A call confines its own thread to `cores`, so that the program inherits them."""

    binary: Path = BINARY
    scratch: str = None

    def evolve(self, cores, ic, steps, *flags, out="/dev/null", env=None):
        """Runs with one thread for each core, and returns a line for each step."""
        os.sched_setaffinity(0, cores)
        done = driftwell("evolve", "--ic", ic, "--steps", steps, "--threads", len(cores), "--out", out, "--json",
                         *flags, env=env, timeout_s=LONG_WAIT_S, binary=self.binary)
        return json_lines(done.stdout)

    def run(self, cores, servers, ic, steps, *flags):
        """Gives each server an equal share of the cores, for its threads and its network alike."""
        os.sched_setaffinity(0, cores)
        threads = max(1, len(cores) // servers)
        flags = "--ic", ic, "--steps", steps, "--servers", servers, "--threads", threads, "--stay", *flags
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder:
            with Pool(Path(folder) / "run", *flags, binary=self.binary) as pool:
                pool.wait_for_step(0, LONG_WAIT_S)
                for i, server in enumerate(pool.servers):
                    server.pin({cores[(i * threads + k) % len(cores)] for k in range(threads)})
                pool.wait_for_step(steps, LONG_WAIT_S)
                peak = statistics.median(_peak_bytes(server.pid) for server in pool.servers)
                return PoolRun(pool.lines, peak * servers / pool.lines[0]["n"])
