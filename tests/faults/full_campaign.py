#!/usr/bin/python3
"""Runs a campaign with further clients, rare faults or small disks, and then full_check.py on its record. Needs root.

    tests/faults/full_campaign.py [OPTIONS] one|several ARGUMENTS...

`one` is campaign.py, and `several` is operations.py. ARGUMENTS are theirs, without --out, and may also name the faults
of catalogue/rare.py. Their own faults, limits and clients are unchanged. tests/promises.md lists the usual campaigns.
It exits with 1 if a promise was broken, and with 2 if none was but the campaign did not reach its end.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign, operations, ordinary_network
from faults.catalogue import rare
from faults.sickness import Sickness, build_shims
from faults.stage import Stage
from support.pool import Pool

HERE = Path(__file__).resolve().parent
KEEP_EVERY, SNAPSHOT_EVERY = 100, 400
FINAL_READING_S = 400
RARE_FAULTS = {fault.__name__: fault for faults in (rare.LONG, *rare.RARE_GROUPS.values()) for fault in faults}


def folder_bytes(folder):
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError):
                total += 0 if name == "filler" else os.stat(os.path.join(parent, name)).st_blocks * 512
    return total


class FullStage(Stage):
    """A Stage that notes each start of a server, can make its machines sick, and runs the further clients."""

    def __init__(self, options, pool, out, seed):
        self._options, self._further_clients, self._is_recording = options, None, False
        self._disk_limits = {server.name: options.disk for server in pool.servers}
        needs_shims = any(RARE_FAULTS.get(name) in rare.NEED_SHIMS for name in options.arguments)
        shims = needs_shims and build_shims(out)
        sickness = {server.name: Sickness(server, out, shims) for server in pool.servers if shims}
        for server in pool.servers:
            self._wrap_start(server, sickness[server.name].environment if shims else {})
        if options.ordinary_network:
            ports = [server.command[server.command.index("--address") + 1].split(":")[1] for server in pool.servers]
            self._forwarder = ordinary_network.begin(ports, seed)
        super().__init__(pool, out, seed)
        self.sickness = {machine: sickness.get(machine.name) for machine in self.machines}

    def _wrap_start(self, server, environment):
        plain_start = server.start
        if self._options.own_snapshots:
            at = server.command.index("--snapshot-dir")
            del server.command[at:at + 2]

        def start(*flags, **popen_options):
            if self._is_recording:
                self.note("start", name=server.name, url=server.url)
            limit = self._disk_limits[server.name]
            flags += ("--memory", self._options.memory) if self._options.memory else ()
            plain_start(*flags, *(["--disk", limit] if limit else []), env={**os.environ, **environment}, **popen_options)

        server.start = start

    @staticmethod
    def flag_of(machine, flag):
        return machine.server.command[machine.server.command.index(flag) + 1]

    def disk_limit(self, machine, size):
        """A context in which that machine's server starts with this --disk."""
        return mock.patch.dict(self._disk_limits, {machine.name: size})

    def _watch_folders(self):
        with open(self.out / "folders.jsonl", "w", buffering=1) as out:
            while True:
                print(json.dumps({machine.name: folder_bytes(machine.dir) for machine in list(self.machines)}), file=out)
                time.sleep(3)

    def _start_further_clients(self):
        options = self._options
        command = [sys.executable, HERE / "further_clients.py", "--out", self.out, "--pool", self.pool.dir,
                   "--seed", self.pool.step, *(["--extra"] if options.extra else []),
                   *(["--crowd"] if options.crowd else []), *(["--patient"] if options.patient else []),
                   *(["--groups"] if options.groups else []), *(["--series"] if options.series else []),
                   *(["--main-run", operations.MAIN] if options.program == "several" else []),
                   *(machine.url for machine in self.machines)]
        self._further_clients = subprocess.Popen(list(map(str, command)))
        self.expect((self.out / "extra.ready").exists, "the further clients to start")

    @contextlib.contextmanager
    def clients(self, *flags):
        self._is_recording = True
        self.note("options", disk=self._options.disk, groups=self._options.groups, series=self._options.series,
                  labs={machine.name: machine.lab for machine in self.machines})
        if self._options.disk:
            threading.Thread(target=self._watch_folders, daemon=True).start()
        with super().clients(*flags) as clients:
            try:
                if any(vars(self._options)[name] for name in ("extra", "crowd", "patient", "groups", "series")):
                    self.expect_health()
                    self._start_further_clients()
                yield clients
            finally:
                if self._further_clients:
                    self._further_clients.kill()

    def expect_health(self):
        super().expect_health()
        if self._options.ordinary_network:  # So the record shows whether the next fault met any stripes.
            metrics = b"".join(self.pool.request("/metrics", machine.server).body for machine in self.machines)
            self.note("stripes", count=sum(map(int, re.findall(rb"^driftwell_stripes (\d+)", metrics, re.MULTILINE))))

    def expect_every_kind_of_answer(self):
        """This ends a campaign, so the further clients now read back all that was promised."""
        super().expect_every_kind_of_answer()
        if self._further_clients:
            self._further_clients.send_signal(signal.SIGTERM)
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._further_clients.wait(FINAL_READING_S)
            self.note("further clients ended", status=self._further_clients.returncode)
        if self._options.own_snapshots:
            self.note("snapshot files", files=[(machine.lab, path.parent.name.removeprefix("run-"), path.name)
                                               for machine in self.machines
                                               for path in machine.dir.glob("snapshots/run-*/snapshot_*.hdf5")])


def run_inside_namespaces(options, record):
    more_flags = ["--snapshot-every", SNAPSHOT_EVERY] if options.extra else []
    if options.extra and options.program == "one":
        more_flags += ["--keep-every", KEEP_EVERY, "--stay"]
    groups = {name: [fault.__name__ for fault in faults] for name, faults in rare.RARE_GROUPS.items()}
    options.arguments = [word for argument in options.arguments for word in groups.get(argument, [argument])]
    named = {name: fault for name, fault in RARE_FAULTS.items() if name in options.arguments}
    program = campaign if options.program == "one" else operations
    sys.argv = [sys.argv[0], *options.arguments, "--out", record]
    with (mock.patch.object(campaign, "Stage", lambda *arguments: FullStage(options, *arguments)),
          mock.patch.object(campaign, "Pool", lambda *arguments: Pool(*arguments, *more_flags)),
          mock.patch.dict(program.FAULTS, named)):
        program.main()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog=f"The sets of rare faults are {', '.join(rare.RARE_GROUPS)}.")
    parser.add_argument("--extra", action="store_true",
                        help="add the clients of further_clients.py, scheduled snapshots, and with `one` kept steps")
    parser.add_argument("--crowd", action="store_true", help="ask all servers the same wide question at once")
    parser.add_argument("--patient", action="store_true", help="add clients that ask for a named step until they get it")
    parser.add_argument("--groups", action="store_true", help="add a client that waits for catalogues of groups")
    parser.add_argument("--series", action="store_true", help="add a client that orders, awaits and deletes series")
    parser.add_argument("--own-snapshots", action="store_true",
                        help="keep snapshots in each server's own folder, as a real pool does, and check their copies")
    parser.add_argument("--ordinary-network", action="store_true",
                        help="small packets, Reno and 30 ms between the servers; needs the target day_forwarder")
    parser.add_argument("--memory", metavar="SIZE", help="every server's --memory")
    parser.add_argument("--disk", metavar="SIZE", help="every server's --disk")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="a new folder for the record, which is otherwise deleted")
    parser.add_argument("--unchecked", action="store_true", help="look only for crashes and stalls, as in a slow build")
    parser.add_argument("program", choices=["one", "several"])
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    if os.getpid() == 1:
        return run_inside_namespaces(options, os.environ["CAMPAIGN_RECORD"])
    temporary = None if options.keep else tempfile.mkdtemp(prefix="campaign-")
    record = (options.keep or Path(temporary, "record")).resolve()
    try:
        ran = subprocess.run([*campaign.UNSHARE, sys.executable, *sys.argv],
                             env={**os.environ, "CAMPAIGN_RECORD": str(record)})
        print("The campaign's exit status:", ran.returncode, flush=True)
        checked = 0 if options.unchecked else subprocess.run([sys.executable, HERE / "full_check.py", record]).returncode
        return checked or (2 if ran.returncode else 0)
    finally:
        if temporary:
            shutil.rmtree(temporary, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
