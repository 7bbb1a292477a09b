#!/usr/bin/python3
"""Runs a pool of real processes through faults, under query load, and leaves a record for check.py. Needs root.

    tests/faults/campaign.py --out /tmp/record --seed 1 crashes partitions black_out
    tests/faults/campaign.py --out /tmp/large --servers 72 --labs 9 rows all

operations.py does the same with several runs, and with an operator who changes them meanwhile.
"""

import argparse
import contextlib
import json
import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults.catalogue import GROUPS, ROWS
from faults.machines import shell
from faults.record import unix_time
from faults.stage import Stage
from support.pool import Pool
from support.program import driftwell

# The pool gets a loopback, mounts and processes of its own. However the campaign ends, they end with it.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
DAY_S = 86400
SETS = {"all": [fault for group in GROUPS.values() for fault in group], **GROUPS, "rows": ROWS}
FAULTS = {fault.__name__: fault for faults in SETS.values() for fault in faults}


def prepare(out):
    """Moves this program into its namespaces, and makes the folder for the record."""
    if os.getpid() != 1:
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv])
    shell("ip", "link", "set", "lo", "up")
    out.mkdir(parents=True)
    return out.resolve()


def inflict(stage, fault):
    stage.linger(0, 0.5)
    stage.note("fault", name=fault.__name__)
    fault(stage)
    stage.note("repaired", name=fault.__name__)
    stage.expect_health()


def save_commits(pool, out):
    """What `run` printed, and when."""
    lines = [{**line, "at": unix_time(arrival)} for line, arrival in zip(pool.lines, pool.arrivals)]
    (out / "commits.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))


@contextlib.contextmanager
def staged_run(out, ic, seed, *flags, physics=(), servers=7, labs=3, queries_per_s=20, main_run=None):
    """Yields the Stage of a healthy pool under load. Ends with a power cut, so that the disks can be checked. Give the
    run a name in `main_run` if others are to follow it."""
    load = ["--rate", queries_per_s, "--bytes-per-s", 1e5 * queries_per_s, "--seconds", DAY_S]
    if main_run:
        flags, load = [*flags, "--name", main_run], [*load, "--main-run", main_run]
    with Pool(out / "run", "--ic", ic, "--servers", servers, "--labs", labs, *physics, *flags) as pool:
        if main_run:
            pool.status_path = f"/v1/runs/{main_run}/status"
        stage = Stage(pool, out, seed)
        stage.note("run", ic=ic, physics=physics)
        try:
            with stage.clients(*load) as clients:
                stage.expect_health()
                yield stage
                stage.expect_shown_steps(main_run)
                clients.send_signal(signal.SIGUSR1)
                stage.expect_every_kind_of_answer()
                stage.note("last outage")
                stage.black_out()
        except TimeoutError as stall:
            stage.note("stall", what=str(stall), status=pool.status(), exit_status_of_run=pool.process.poll())
            raise
        finally:
            save_commits(pool, out)
            stage.look_for_crashes()
        assert not stage.crashes, stage.crashes


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="+", choices=[*SETS, *FAULTS], metavar="FAULT",
                        help=f"a fault in catalogue/, or a set of them: {', '.join(SETS)}")
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--model", default="merger")
    parser.add_argument("--particles", type=int, default=20000)
    parser.add_argument("--servers", type=int, default=7, help="some faults need at least 7")
    parser.add_argument("--labs", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1, help="for each server's steps")
    parser.add_argument("--balance", default="scrambled", help="the balancer's mode")
    parser.add_argument("--copies", type=int, default=2)
    parser.add_argument("--audit-share", help="by default, the run's own")
    parser.add_argument("--substeps", type=int, default=1)
    parser.add_argument("--hole-substeps", type=int, default=1, help="with more than 1, the model is a galaxy with a hole")
    parser.add_argument("--from-file", action="store_true", help="so that step 0 cannot be made again from the model")
    parser.add_argument("--rounds", type=int, default=1, help="how often to go through the faults, in random order")
    options = parser.parse_args()
    out = prepare(options.out)
    ic = f"{options.model}:n={options.particles},seed={options.seed}"
    physics = ["--substeps", options.substeps]
    if options.hole_substeps > 1:
        ic = f"galaxy:n={options.particles},seed={options.seed},black_hole_mass=0.2"
        physics += ["--hole-substeps", options.hole_substeps]
    if options.from_file:
        driftwell("evolve", "--ic", ic, "--steps", 0, "--out", out / "ic.hdf5")
        ic = out / "ic.hdf5"

    faults = [fault for name in options.faults for fault in SETS.get(name) or [FAULTS[name]]]
    flags = ["--balance", options.balance, "--copies", options.copies, "--threads", options.threads]
    flags += ["--audit-share", options.audit_share] if options.audit_share else []
    with staged_run(out, ic, options.seed, *flags, physics=physics, servers=options.servers,
                    labs=options.labs) as stage:
        if options.from_file:
            stage.expect(lambda: json.loads(stage.pool.request("/v1/steps").body)["kept"], "the first checkpoint")
        for _ in range(options.rounds):
            for fault in stage.random.sample(faults, len(faults)):
                inflict(stage, fault)


if __name__ == "__main__":
    main()
