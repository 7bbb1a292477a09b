"""Finds the processes and the leader of a `driftwell run`, for the benchmarks that kill a server."""

import json
import urllib.request
from pathlib import Path
from typing import Any


def pids_and_status(folder: Path) -> tuple[dict[str, int], dict[str, Any]]:
    """Returns each server's process ID by its name, and the pool's status as the first server gives it."""
    servers = json.loads((folder / "servers.json").read_text())
    token = (folder / "token").read_text().strip()
    request = urllib.request.Request(servers[0]["url"] + "/v1/status", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=30) as answer:
        return {server["name"]: server["pid"] for server in servers}, json.load(answer)
