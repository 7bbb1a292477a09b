"""A pool that is founded and joined as docs/operating/operating.md describes, with a loopback address for each
server."""

import contextlib
import json
from pathlib import Path

from support.addresses import reserve_block
from support.pool import Server, ask
from support.program import BINARY, driftwell, wait_until
from support.signing import signed_request

PEER_PORT = 17400
HTTP_PORT = PEER_PORT + 3


class Consortium:
    """Use it in a `with`. The first three servers to be named are the seeds."""

    def __init__(self, folder, names):
        self.folder = Path(folder)
        self.pool = self.folder / "pool"
        self.servers = {}
        self.seen = {}  # The digest of each step that a status has shown, of the run that was shown last.
        self._seen_by_run = {}
        self._block = reserve_block()
        self._hosts = {}
        seeds = [flag for name in names for flag in ("--seed", f"{name}={self.host(name)}:{PEER_PORT}")]
        driftwell("found", "--pool", self.pool, *seeds)
        self.token = (self.pool / "token").read_text().strip()

    def host(self, name):
        return self._hosts.setdefault(name, f"{self._block}.{len(self._hosts) + 1}")

    def operate(self, command, *arguments, check=True):
        return driftwell(command, "--pool", self.pool, *arguments, check=check)

    def invite(self, lab, *flags):
        file = self.folder / f"{lab}.invitation"
        self.operate("invite", "--lab", lab, "--out", file, *flags)
        return file

    def issue_operators_token(self, name):
        return self.operate("token", name, "--operator", "--key-out", self.folder / f"{name}.key").stdout.strip()

    def flags(self, name, invitation):
        return ["--dir", self.folder / name, "--invitation", invitation, "--name", name, "--machine", name,
                "--address", f"{self.host(name)}:{PEER_PORT}", "--threads", 1]

    def start(self, name, invitation, *flags):
        return self.launch(name, [BINARY, "server", *self.flags(name, invitation), *flags], invitation.stem)

    def launch(self, name, command, lab=None, **options):
        """`options` go to Popen."""
        entry = {"name": name, "lab": lab, "pid": 0, "dir": self.folder / name,
                 "url": f"http://{self.host(name)}:{HTTP_PORT}", "command": list(map(str, command))}
        server = self.servers[name] = Server(entry, self.log(name))
        server.start(**options)
        return server

    def log(self, name):
        return self.folder / f"{name}.log"

    def request(self, name, path, body=None, token=None):
        return ask(self.servers[name].url + path, token or self.token, body, timeout_s=30)

    def signed_request(self, name, path, body=None):
        return signed_request(self.pool, self.servers[name].url + path, body)

    def request_succeeds(self, name, path):
        with contextlib.suppress(OSError):
            return self.request(name, path).status == 200
        return False

    def status(self):
        """From the first server that answers, or empty."""
        for name in self.servers:
            with contextlib.suppress(OSError):
                answer = self.request(name, "/v1/status")
                if answer.status == 200:
                    status = json.loads(answer.body)
                    if status.get("digest") and status["step"] is not None:
                        self.seen = self._seen_by_run.setdefault(status["run"]["id"], {})
                        assert self.seen.setdefault(status["step"], status["digest"]) == status["digest"]
                    return status
        return {}

    def states(self):
        return {server["name"]: server["state"] for server in self.status().get("servers", [])}

    def wait_for_members(self, *names):
        """Until exactly these are enrolled, and all of them take part."""
        def settled():
            states = self.states()
            return set(states) == set(names) and set(states.values()) <= {"working", "idle"}
        wait_until(settled, f"the members to be {names}")

    def advance(self, steps=3):
        """Waits for that many more commits."""
        goal = wait_until(lambda: self.status() and self.seen and [max(self.seen)], "a first step")[0] + steps
        wait_until(lambda: self.status() and max(self.seen) >= goal, f"step {goal}")

    def assert_digests(self, reference):
        """`reference(steps)` gives the digests up to that step."""
        digests = reference(max(self.seen))
        assert self.seen == {step: digests[step] for step in self.seen}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for server in self.servers.values():
            if server.alive():
                server.kill()
