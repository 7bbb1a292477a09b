"""Plays the whole day on this machine, with the same server and client parts that real machines run."""

import argparse
import contextlib
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from day import client, disk, network
from day.plan import DISK_FAULTS
from day.report import Report

FIRST_PORT = 7400
PORTS_A_SERVER = 4


def share_cores(plan, notes):
    """Returns the cores of each server, and those for the client and the network."""
    cores = sorted(os.sched_getaffinity(0))
    wanted = len(plan.servers) * plan.threads
    if wanted > len(cores):
        notes.append(f"WARNING: {wanted} threads of the servers share {len(cores)} cores.")
    elif wanted == len(cores):
        notes.append("WARNING: no core is left over, so the client and the network use the servers' cores.")
    own = [{cores[(index * plan.threads + thread) % len(cores)] for thread in range(plan.threads)}
           for index in range(len(plan.servers))]
    return own, cores[wanted:] or cores


def make_sites(plan, notes):
    """Gives the servers their addresses. Returns None if they must make do with the loopback device."""
    if not plan.links:
        for server in plan.servers:
            server.site = 0
    try:
        sites = network.Sites(plan.servers[-1].site + 1, plan.links)
    except (OSError, subprocess.CalledProcessError) as error:
        notes.append(f"MISSING: network namespaces or TUN devices ({error}). There were no delays, and no TLS on HTTP.")
        sites = None
        plan.links = []
    loopback_host = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
    for index, server in enumerate(plan.servers):
        host = network.site_host(server.site) if sites else loopback_host
        server.address = f"{host}:{FIRST_PORT + PORTS_A_SERVER * index}"
    return sites


def probe_disks(plan, scratch, notes):
    """Returns whether servers can have disks of their own. Faults that cannot be played are taken out of the plan."""
    try:
        network.make_mounts_private()
        playable = disk.playable_faults(scratch)
    except (OSError, subprocess.CalledProcessError):
        playable = []
    for kind, facility in zip(DISK_FAULTS, ("loop devices", "the blkio control group")):
        if kind not in playable:
            left_out = sum(fault.kind == kind for fault in plan.faults)
            notes.append(f"MISSING: {facility}. {left_out} faults of the kind {kind} were left out.")
            plan.faults = [fault for fault in plan.faults if fault.kind != kind]
    return bool(playable)


def start_machine(options, index, cores, sites, site, has_disk):
    def move_in():
        network.end_with_parent()
        os.sched_setaffinity(0, cores)
        if sites:
            sites.enter(site)

    command = [sys.executable, Path(__file__).resolve().parents[1] / "working_day.py", "server", "--index", index,
               "--day", options.day, "--program", options.program, "--data", options.scratch / f"data-{index}",
               "--logs", options.logs, "--start-file", options.start_file]
    if options.bare_program:
        command += ["--bare-program", options.bare_program]
    if has_disk:
        command += ["--disk-image", options.scratch / f"disk-{index}", "--disk-gib", options.disk_gib]
    return subprocess.Popen(list(map(str, command)), preexec_fn=move_in)


def give_up_if_fails(machine):
    if machine.wait() > 0:
        os.kill(os.getpid(), signal.SIGTERM)


def stop_machines(machines):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for machine in machines:
        machine.terminate()
    for machine in machines:
        machine.wait()


def play(given, plan):
    """Returns whether every check passed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if given.logs and given.logs.exists() and any(given.logs.iterdir()):
        sys.exit(f"{given.logs} is not empty")
    notes = []
    all_cores = os.sched_getaffinity(0)
    server_cores, spare_cores = share_cores(plan, notes)
    with tempfile.TemporaryDirectory(prefix="working-day-", dir=given.scratch) as folder:
        scratch = Path(folder)
        options = argparse.Namespace(**vars(given) | dict(
            scratch=scratch, day=scratch / "day", start_file=scratch / "start", logs=given.logs or scratch / "logs"))
        has_disks = probe_disks(plan, scratch, notes)
        sites = make_sites(plan, notes)
        client.prepare(options.program, plan, options.day)
        with contextlib.ExitStack() as cleanup:
            os.sched_setaffinity(0, spare_cores)
            if sites:
                cleanup.callback(sites.close)
                sites.connect(plan.seed)
            machines = []
            cleanup.callback(stop_machines, machines)
            for index, (server, cores) in enumerate(zip(plan.servers, server_cores)):
                machines.append(start_machine(options, index, cores, sites, server.site, has_disks))
            for machine in machines:
                threading.Thread(target=give_up_if_fails, args=(machine,), daemon=True).start()
            client.play(options, starts_day=True, before_checks=lambda: os.sched_setaffinity(0, all_cores))
        if plan.links:
            notes.append(sites.describe())
        os.sched_setaffinity(0, all_cores)
        return Report(options.logs).print(options.reference, options.program, options.evolve_seconds, notes)
