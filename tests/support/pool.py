"""A `driftwell run` in the background, and its servers."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import namedtuple
from pathlib import Path

from support.program import BINARY, TIMEOUT_S, wait_until

Answer = namedtuple("Answer", "status headers body")

_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def ask(url, token, body, timeout_s, method=None, authorization=None):
    """Returns an Answer whatever its status. Without a method, a body makes it a POST."""
    request = urllib.request.Request(url, body, {"Authorization": authorization or f"Bearer {token}"}, method=method)
    try:
        response = _opener.open(request, timeout=timeout_s)
    except urllib.error.HTTPError as refusal:
        response = refusal
    with response:
        return Answer(response.status, response.headers, response.read())


def group_members(group):
    """The live processes of a process group, as {pid: name}."""
    members = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):  # A glob would fail if a process ended under it.
        stat = Path("/proc", pid, "stat")
        with contextlib.suppress(OSError):
            head, _, tail = stat.read_text().rpartition(") ")
            fields = tail.split()
            # A process shows as a zombie as soon as its first thread ends, while the others may still hold its files.
            if fields and int(fields[2]) == group and (fields[0] != "Z" or int(fields[17]) > 1):
                members[int(pid)] = head.partition("(")[2]
    return members


class Server:
    """An entry of servers.json."""

    def __init__(self, entry, log):
        self.name, self.lab, self.pid, self.url = entry["name"], entry["lab"], entry["pid"], entry["url"]
        self.dir, self.command = Path(entry["dir"]), entry["command"]
        self._log = log
        self._process = None

    def __repr__(self):
        return self.name

    def _has_lost_its_pid(self):
        """Once a server's end has been collected, another test's server may get its number, and with it its group's."""
        if self._process is not None:
            return self._process.returncode is not None and Path("/proc", str(self.pid)).exists()
        # `run` has started it, and collects its end unseen. A process that is ending has an empty command line.
        with contextlib.suppress(OSError):
            words = Path(f"/proc/{self.pid}/cmdline").read_bytes().split(b"\0")
            return words != [b""] and os.fsencode(self.dir) not in words
        return False

    def alive(self):
        return not self._has_lost_its_pid() and self.pid in group_members(self.pid)

    def signal(self, number):
        """Signals all of the server's processes."""
        if self._has_lost_its_pid():
            return
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid, number)

    def pin(self, cores):
        """Confines every thread of the server's processes to these cores."""
        for pid in group_members(self.pid):
            for task in Path(f"/proc/{pid}/task").glob("*"):
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(int(task.name), cores)

    def kill(self):
        """Returns the exit status, as Popen gives it, if `start` ran the server. It may have ended by itself before."""
        self.signal(signal.SIGKILL)
        wait_until(lambda: self._has_lost_its_pid() or not group_members(self.pid), f"{self.name} to die")
        return self._process.wait() if self._process else None

    def wait(self):
        """For a server that `start` ran: waits for it to end, and returns its exit status."""
        return self._process.wait(TIMEOUT_S)

    def start(self, *flags, **options):
        """Runs the server again, with more flags if given. `options` go to Popen."""
        with open(self._log, "ab") as log:
            self._process = subprocess.Popen([*self.command, *map(str, flags)], stdin=subprocess.DEVNULL, stdout=log,
                                             stderr=log, start_new_session=True, **options)
        self.pid = self._process.pid


class Pool:
    """Starts `driftwell run --dir FOLDER --json FLAGS`. `lines` grows as steps commit. Use it in a `with`."""

    def __init__(self, folder, *flags, env=None, binary=BINARY):
        self.dir = Path(folder)
        self.log = self.dir.with_name(self.dir.name + ".log")
        self.lines = []
        self.arrivals = []  # When each line came, by time.monotonic.
        self.status_path = "/v1/status"  # Name a run here if the default run may change.
        self._servers = None
        threads = [] if "--threads" in flags else ["--threads", 1]
        command = [binary, "run", "--dir", self.dir, "--json", *threads, *flags]
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                            stderr=log, start_new_session=True, env={**os.environ, **(env or {})})
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self):
        for line in self.process.stdout:
            self.arrivals.append(time.monotonic())
            self.lines.append(json.loads(line))

    @property
    def step(self):
        """The newest step printed, or -1."""
        return self.lines[-1]["step"] if self.lines else -1

    @property
    def digests(self):
        return [line["digest"] for line in self.lines]

    @property
    def token(self):
        self.wait_for_step(0)
        return (self.dir / "token").read_text().strip()

    @property
    def servers(self):
        if self._servers is None:
            self.wait_for_step(0)
            entries = json.loads((self.dir / "servers.json").read_text())
            self._servers = [Server(entry, self.log.with_suffix(f".{entry['name']}.log")) for entry in entries]
        return self._servers

    def server(self, name):
        return next(server for server in self.servers if server.name == name)

    def wait_for_step(self, step, timeout_s=TIMEOUT_S):
        wait_until(lambda: self.step >= step or not self._reader.is_alive(), f"step {step} in {self.dir}", timeout_s)
        assert self.step >= step, f"the run ended at step {self.step}:\n{self.log.read_text()[-4000:]}"

    def request(self, path, server=None, method="GET", body=None, token=None, timeout_s=TIMEOUT_S):
        """Asks a server, by default the first, and returns an Answer whatever its status."""
        url = (server or self.servers[0]).url + path
        return ask(url, self.token if token is None else token, body, timeout_s, method)

    def status(self, server=None):
        """/v1/status from that server, or from the first that answers. None if none does."""
        for candidate in [server] if server else self.servers:
            with contextlib.suppress(OSError):
                answer = self.request(self.status_path, candidate, timeout_s=5)
                if answer.status == 200:
                    return json.loads(answer.body)
        return None

    def wait(self, timeout_s=TIMEOUT_S):
        """Waits for the run to end, and returns its exit status."""
        self.process.wait(timeout_s)
        self._reader.join(timeout_s)
        return self.process.returncode

    def stop(self):
        """Ends the run as an operator would, and returns its exit status."""
        self.process.terminate()
        return self.wait()

    def kill(self):
        """`kill -9` of the run and of all its servers."""
        groups = [self.process.pid] if self.process.poll() is None else []
        with contextlib.suppress(OSError, ValueError):
            entries = json.loads((self.dir / "servers.json").read_text())
            groups += [entry["pid"] for entry in entries if self._owns(entry)]
        groups += [server.pid for server in self._servers or [] if server.alive()]
        for group in groups:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)
        wait_until(lambda: not any(map(group_members, groups)), "the pool to die")
        self.wait()

    @staticmethod
    def _owns(entry):
        """Whether the entry's pid is still that server's, and has not passed to some other process."""
        with contextlib.suppress(OSError):
            return entry["dir"] in Path(f"/proc/{entry['pid']}/cmdline").read_text()
        return False

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()
