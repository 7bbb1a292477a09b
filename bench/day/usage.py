"""Samples what a server's threads and its machine have done, so that a traced day can tell where time went."""

import collections
import contextlib
import json
import os
import time
from pathlib import Path

PERIOD_S = 0.2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
MACHINE_COLUMNS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def _threads(pid: int) -> dict[str, float]:
    """CPU seconds by the threads' names. `all` also has those of threads that have ended."""
    seconds: dict[str, float] = collections.defaultdict(float)
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name = "loop" if task.name == str(pid) else (task / "comm").read_text().strip()
            seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return seconds | dict(all=(int(user) + int(system)) / TICKS_PER_S)


def _machine() -> dict[str, float]:
    with open("/proc/stat") as file:
        ticks = file.readline().split()[1:]
    return {f"machine {name}": int(count) / TICKS_PER_S for name, count in zip(MACHINE_COLUMNS, ticks)}


class UsageRecorder:
    """Each line of the file has the time, the process, and the counters that have changed, in milliseconds."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._due = 0.0
        self._last: dict[str, int] = {}

    def sample_if_due(self, pid: int) -> None:
        if (now := time.time()) < self._due:
            return
        self._due = now + PERIOD_S
        with contextlib.suppress(OSError), open(self._path, "a") as file:
            counters = {name: round(seconds * 1000) for name, seconds in (_threads(pid) | _machine()).items()}
            changed = {name: ms for name, ms in counters.items() if ms != self._last.get(name)}
            print(json.dumps([round(now, 3), pid, changed], separators=(",", ":")), file=file)
            self._last = counters
