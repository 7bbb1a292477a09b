"""The commands and routes about a pool's runs, for a pool that `driftwell run` has started."""

import json
import urllib.parse

from support.program import driftwell, evolve_digests, wait_until


class Runs:
    def __init__(self, pool):
        self.pool = pool
        pool.wait_for_step(0)

    def operate(self, command, *arguments, check=True):
        return driftwell(command, "--pool", self.pool.dir, *arguments, check=check)

    def read(self, command, *arguments, check=True):
        return driftwell(command, "--from", self.pool.dir, *arguments, check=check)

    def listed(self):
        return {run["name"]: run for run in json.loads(self.operate("runs", "--json").stdout)["runs"]}

    def wait_for(self, name, stage="finished"):
        return wait_until(lambda: (run := self.listed().get(name, {})).get("stage") == stage and run, f"{name} {stage}")

    def ask(self, run, route, method="GET"):
        """The first answer that is not a 503."""
        path = f"/v1/runs/{urllib.parse.quote(run, safe='')}/{route}" if run else f"/v1/{route}"
        return wait_until(lambda: (answer := self.pool.request(path, method=method)).status != 503 and answer, path)

    def get(self, run, route):
        answer = self.ask(run, route)
        assert answer.status == 200, answer
        return json.loads(answer.body)

    def digests(self, run):
        return [commit["digest"] for commit in self.get(run, "history")["commits"]]

    def export(self, out, *flags):
        """The digest of the exported step."""
        self.read("export", "--out", out, *flags)
        return evolve_digests(out, 0)[0]
