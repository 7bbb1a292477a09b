#!/usr/bin/python3
"""Plays the working day: a galaxy merger on unequal, distant and failing servers, while researchers query it.

    working_day.py local --bare-program OLD       the whole day on this machine, as root

On real machines, `prepare` makes a folder that is copied to all of them. Each server's machine then runs `server`, one
more machine runs `client`, and `schedule` prints what must be done to them from outside. `report` sums up their logs.

docs/concepts/performance.md defines the day. The output ends with a summary. Its last line is `steps_per_hour N`, and is
printed only if every check passed.
"""

import argparse
import json
import os
import random
import subprocess
import sys
from pathlib import Path

from day import client, local, network, plan, server
from day.report import Report
from pool_client import PoolError
from researchers import RESEARCHERS


def absolute(text):
    return Path(text).resolve()


def program_path(text):
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"there is no program {text}")
    return absolute(text)


def above_zero(kind):
    def number(text):
        if not kind(text) > 0:
            raise argparse.ArgumentTypeError(f"{text} is not above zero")
        return kind(text)

    return number


def add_plan_options(parser):
    group = parser.add_argument_group("the day")
    group.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a new one")
    group.add_argument("--seconds", type=above_zero(float), default=600)
    group.add_argument("--servers", type=int, default=24)
    group.add_argument("--labs", type=int, help="default: one for two servers, from 3 to 40")
    group.add_argument("--particles", type=lambda text: int(float(text)), default=2_000_000, help="for each server")
    group.add_argument("--threads", type=above_zero(int), default=1, help="for each server")
    group.add_argument("--keep-every", type=int, default=100)
    group.add_argument("--warm-up-steps", type=int, default=20, help="the day starts no sooner than this step")
    for ingredient in ("speeds", "delays", "faults", "researchers"):
        group.add_argument(f"--{ingredient}", action=argparse.BooleanOptionalAction, default=True)
    # Off by default, since the day's targets assume steady speeds, and real machines wander by themselves. Turn it on
    # to try balancing on one machine, whose speeds are too steady. See journal/trials/parts-of-the-day.md.
    group.add_argument("--wander", action="store_true",
                       help="let every server's speed wander as that of a virtual machine on a shared host does")
    group.add_argument("--fault-every", type=above_zero(float), default=35, metavar="SECONDS",
                       help="the mean time from one fault's start to the next one's (default: 35)")
    group.add_argument("--guests", type=int, default=0,
                       help="add this many guests, each of which comes and goes every minute or two")
    group.add_argument("--researcher-count", type=int, default=RESEARCHERS)
    group.add_argument("--load", type=float, default=1, help="the researchers think this many times faster")
    group.add_argument("--busy", action="store_true", help="the busy day: add open pages, and scripts that run in loops")
    group.add_argument("--long", action="store_true",
                       help="the long day: the nuclei collide, there are snapshots, a series and a second run, and the "
                            "report shows what grows")
    group.add_argument("--trace", action="store_true",
                       help="log every job and message, and report the chain of them that the steps waited for")


# Options that several commands have.
OPTIONS = {
    "--program": dict(type=program_path, help="default: $DRIFTWELL, or else this checkout's",
                      default=os.environ.get("DRIFTWELL") or str(Path(__file__).parents[1] / "build/bin/driftwell")),
    "--bare-program": dict(type=program_path, help="the first release, whose `evolve` gives the bare step"),
    "--day": dict(type=absolute, required=True, help="the folder that `prepare` makes"),
    "--logs": dict(type=absolute, required=True, help="a new folder for this day's logs"),
    "--start-file": dict(type=absolute, required=True, help="the day starts at the Unix time that is written here"),
    "--scratch": dict(type=absolute, help="a folder with room for the export of a step, and for local servers' disks"),
    "--check-answers": dict(action=argparse.BooleanOptionalAction, default=True,
                            help="compare a sample of the answers with exports, which needs NumPy and h5py"),
    "--reference": dict(type=absolute, action="append", default=[], metavar="FILE",
                        help="the commits.jsonl of another day with the same seed and size, to compare digests with"),
    "--evolve-seconds": dict(type=float, default=45, help="compare digests with `evolve` for this long"),
    "--disk-gib": dict(type=int, default=8, help="the size of a server's own disk"),
}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(name, action, shared_options):
        command = commands.add_parser(name, help=action.__doc__, description=action.__doc__)
        command.set_defaults(action=action)
        for option in shared_options.split():
            command.add_argument(option, **OPTIONS[option])
        return command

    command = add_command("local", run_local, "--program --bare-program --scratch --check-answers --reference "
                                              "--evolve-seconds --disk-gib")
    command.add_argument("--logs", type=absolute, help="a new folder in which to keep the logs")
    command.add_argument("--network", choices=network.KINDS, default="ordinary",
                         help="ordinary: packets of 1,500 bytes, Reno, and 1 Gbit/s for each lab (the default); "
                              "large-packets: 60,000 bytes, this machine's congestion control, and no limit")
    command.add_argument("--tcp", action="append", default=[], metavar="NAME=VALUE",
                         help="change a setting of TCP in the day's own hosts, such as slow_start_after_idle=0")
    command.add_argument("--forwarder", type=absolute, default=network.FORWARDER, help="default: this checkout's")
    add_plan_options(command)

    command = add_command("prepare", run_prepare, "--program --day")
    command.add_argument("--hosts", required=True,
                         help="HOST[:PORT] of each server and guest with commas between, or one name with {} in it")
    add_plan_options(command)

    command = add_command("server", run_server, "--program --bare-program --day --logs --start-file --disk-gib")
    command.add_argument("--index", type=int, required=True, help="from 0")
    command.add_argument("--data", type=absolute, required=True, help="a folder for the server's data")
    command.add_argument("--disk-image", type=absolute,
                         help="mount a new file system from this file on --data, and play the disk's faults on it")

    add_command("schedule", run_schedule, "--day")

    add_command("client", run_client, "--program --day --logs --start-file --scratch --check-answers")

    command = add_command("report", run_report, "--reference --evolve-seconds")
    command.add_argument("--program", "--bare-program", type=program_path, help="compare digests with its `evolve`")
    command.add_argument("folder", type=absolute, help="holds the logs of the client and of all servers")

    options = parser.parse_args()
    if getattr(options, "servers", 2) < 2:
        parser.error("a pool needs at least two servers")
    return options


def run_local(options):
    """Play the whole day on this machine."""
    return 0 if local.play(options, plan.draw(options)) else 1


def run_prepare(options):
    """Draw a day for real machines, and found its pool. The folder holds the pool's keys."""
    day = plan.draw(options)
    hosts = options.hosts.split(",")
    if "{}" in options.hosts:
        hosts = [options.hosts.format(index) for index in range(len(day.machines))]
    if len(hosts) != len(day.machines):
        sys.exit(f"--hosts names {len(hosts)} machines for {len(day.machines)} servers")
    if options.day.exists():
        sys.exit(f"{options.day} exists already")
    for each, host in zip(day.machines, hosts):
        each.address = host if ":" in host else f"{host}:{local.FIRST_PORT}"
    client.prepare(options.program, day, options.day)


def run_server(options):
    """Time the bare step, and then run one server with its speed and its faults until SIGTERM."""
    server.serve(options)


def run_schedule(options):
    """Print, as JSON, the sites, the delays between them, and the faults that must come from outside."""
    day = plan.Plan.read(options.day)
    actions = {"power-loss": ("cut the power", "run the server command again"),
               "slow-disk": (f"cap the disk at {plan.SLOW_DISK_MIB_S} MiB/s", "lift the cap")}
    steps = [dict(at_s=at_s, server=fault.server, fault=fault.kind, begins=begins, action=action)
             for fault in day.faults if fault.kind in actions
             for at_s, begins, action in zip((fault.start_s, fault.end_s), (True, False), actions[fault.kind])]
    print(json.dumps(dict(site_of_server=[each.site for each in day.machines], links=day.links,
                          steps=sorted(steps, key=lambda step: step["at_s"]))))


def run_client(options):
    """Submit the run, wait for the start, play the researchers, record the commits, and print the figures."""
    client.play(options, starts_day=False)
    return 0 if Report(options.logs).print() else 1


def run_report(options):
    """Check the logs of a day, and print its figures."""
    return 0 if Report(options.folder).print(options.reference, options.program, options.evolve_seconds) else 1


if __name__ == "__main__":
    arguments = parse_options()
    try:
        sys.exit(arguments.action(arguments))
    except (PoolError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
