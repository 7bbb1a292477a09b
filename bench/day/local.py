"""Plays the whole day on this machine, with the same server and client parts that real machines run."""

import argparse
import contextlib
import dataclasses
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from day import client, disk, namespaces, network
from day.plan import DISK_FAULTS
from day.report import Report

FIRST_PORT = 7400
PORTS_A_SERVER = 4
SERVERS_A_FORWARDER_CORE = 4  # Enough for the bursts of a step. The client uses what the forwarder leaves of them.


def share_cores(plan, notes):
    """Returns the cores of each server, those of the client, and those of the forwarder."""
    cores = sorted(os.sched_getaffinity(0))
    wanted = len(plan.machines) * plan.threads
    own = [{cores[(index * plan.threads + thread) % len(cores)] for thread in range(plan.threads)}
           for index in range(len(plan.machines))]
    spare = cores[wanted:]
    if len(spare) < 2:
        notes.append(f"WARNING: {wanted} threads of the servers, the client and the network share {len(cores)} cores.")
        spare = spare or cores
    forwarding = max(1, min(len(spare) * 3 // 4, math.ceil(len(plan.servers) / SERVERS_A_FORWARDER_CORE)))
    return own, spare, spare[-forwarding:]


def make_network(kind, plan):
    """Gives the servers their addresses, and returns the network and each server's host. This process gets the last.

    A lab's servers share a host, and so its link. The client has a host of its own in the first site. A plan without
    delays has only one host.
    """
    labs = plan.first_of_each_lab() if plan.links else {}
    host_of_lab = {lab: host for host, lab in enumerate(labs)}
    hosts = [host_of_lab.get(server.lab, 0) for server in plan.machines]
    for index, (server, host) in enumerate(zip(plan.machines, hosts)):
        server.address = f"{network.address(host)}:{FIRST_PORT + PORTS_A_SERVER * index}"
    lab_hosts = [network.Host(server.site) for server in labs.values()]
    try:
        return network.Network(kind, [*lab_hosts, network.Host(0, is_lab=False)], plan.links), hosts
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"A local day needs root, network namespaces, TUN devices and the program `ip`: {error}")


def probe_disks(plan, scratch, notes):
    """Returns whether servers can have disks of their own. Faults that cannot be played are taken out of the plan."""
    try:
        namespaces.make_mounts_private()
        playable = disk.playable_faults(scratch)
    except (OSError, subprocess.CalledProcessError):
        playable = []
    for kind, facility in zip(DISK_FAULTS, ("loop devices", "the blkio control group")):
        if kind not in playable:
            left_out = sum(fault.kind == kind for fault in plan.faults)
            notes.append(f"MISSING: {facility}. {left_out} faults of the kind {kind} were left out.")
            plan.faults = [fault for fault in plan.faults if fault.kind != kind]
    return bool(playable)


def start_machine(options, index, cores, net, host, has_disk):
    def move_in():
        namespaces.end_with_parent()
        os.sched_setaffinity(0, cores)
        net.enter(host)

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


@contextlib.contextmanager
def measuring(net, all_cores):
    """Measures the network during the day. The checks that follow export whole steps, so they get all the speed."""
    with net.measured():
        yield
    net.lift()
    os.sched_setaffinity(0, all_cores)


def play(given, plan):
    """Returns whether every check passed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if given.logs and given.logs.exists() and any(given.logs.iterdir()):
        sys.exit(f"{given.logs} is not empty")
    if not given.forwarder.is_file():
        sys.exit(f"There is no {given.forwarder}. Build it with: cmake --build build --target day_forwarder")
    notes = []
    all_cores = os.sched_getaffinity(0)
    server_cores, client_cores, forwarder_cores = share_cores(plan, notes)
    with tempfile.TemporaryDirectory(prefix="working-day-", dir=given.scratch) as folder:
        scratch = Path(folder)
        options = argparse.Namespace(**vars(given) | dict(
            scratch=scratch, day=scratch / "day", start_file=scratch / "start", logs=given.logs or scratch / "logs"))
        has_disks = probe_disks(plan, scratch, notes)
        net, hosts = make_network(dataclasses.replace(network.KINDS[options.network], tcp_settings=options.tcp), plan)
        client.prepare(options.program, plan, options.day)
        with contextlib.ExitStack() as cleanup:
            os.sched_setaffinity(0, client_cores)
            cleanup.enter_context(net.connected(options.forwarder, plan.seed, forwarder_cores))
            machines = []
            cleanup.callback(stop_machines, machines)
            for index, (host, cores) in enumerate(zip(hosts, server_cores)):
                machines.append(start_machine(options, index, cores, net, host, has_disks))
            for machine in machines:
                threading.Thread(target=give_up_if_fails, args=(machine,), daemon=True).start()
            client.play(options, starts_day=True, around_day=measuring(net, all_cores))
        if plan.links:
            (options.logs / "network.json").write_text(json.dumps(net.figures, indent=1))
        return Report(options.logs).print(options.reference, options.program, options.evolve_seconds, notes)
