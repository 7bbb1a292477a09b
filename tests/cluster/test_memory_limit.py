"""The largest run that a pool accepts stays within its servers' --memory, as the kernel counts it."""

import re
from pathlib import Path

from support.program import TIMEOUT_S, wait_until
from support.stored_steps import get_json, pool_of, status_of

MEMORY = 160_000_000
ROOM = (MEMORY - 64_000_000) * 3 // 4 // 260  # Particles for each server.


def peak_bytes(server):
    """Without the pages of the program's files, which the kernel would drop before it enforced a limit."""
    kilobytes = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{server.pid}/status").read_text()))
    return 1024 * (int(kilobytes["VmHWM"]) - int(kilobytes["RssFile"]))


def test_the_largest_run_stays_within_the_limit(tmp_path):
    with pool_of(tmp_path, "abc", "--memory", MEMORY) as labs:
        labs.operate("submit", "--ic", f"merger:n={3 * ROOM - 100}", "--steps", 4, "--balance", "fixed")
        wait_until(lambda: status_of(labs)["step"] == 4, "the last step", 3 * TIMEOUT_S)
        assert get_json(labs, "/v1/steps/4/sums")["count"] > 0
        assert max(map(peak_bytes, labs.servers.values())) <= MEMORY
