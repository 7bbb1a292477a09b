"""Samples what a server holds through a long day, and reports whether that grows and whether the pace holds."""

import collections
import contextlib
import json
import os
import statistics
import time
from pathlib import Path
from typing import Any

PERIOD_S = 20
PARTS = 6
MB = 1e6

Record = dict[str, Any]


def _read_lines(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def _holdings(pid: int, folder: Path) -> dict[str, float]:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    held: dict[str, float] = collections.defaultdict(float)
    held["memory, MB"] = int(status["VmRSS"].split()[0]) * 1024 / MB
    held["threads"] = int(status["Threads"])
    held["open files and sockets"] = len(os.listdir(f"/proc/{pid}/fd"))
    for parent, _, names in os.walk(folder):
        top = Path(parent).relative_to(folder).parts[:1]
        for name in names:
            with contextlib.suppress(OSError):
                held[f"MB in {top[0] if top else 'no subfolder'}"] += os.stat(f"{parent}/{name}").st_size / MB
                held["files on disk"] += 1
    return held


class GrowthRecorder:
    def __init__(self, path: Path, folder: Path) -> None:
        self._path = path
        self._folder = folder
        self._due = 0.0

    def sample_if_due(self, pid: int) -> None:
        if (now := time.time()) < self._due:
            return
        self._due = now + PERIOD_S
        # A process that has just ended has no figure for its memory.
        with contextlib.suppress(OSError, KeyError), open(self._path, "a") as file:
            held = {name: round(value, 2) for name, value in _holdings(pid, self._folder).items()}
            print(json.dumps(dict(at=round(now, 1), pid=pid, held=held)), file=file)


class GrowthReport:
    """A table with a column for each sixth of the day."""

    def __init__(self, folder: Path, start: float, seconds: float) -> None:
        self._folder = folder
        self._start = start
        self._part_s = seconds / PARTS
        self._lines: list[str] = []

    def _split(self, records: list[Record]) -> list[list[Record]]:
        return [[record for record in records if (record["at"] - self._start) // self._part_s == part]
                for part in range(PARTS)]

    def _add_row(self, name: str, values: list[float | None]) -> None:
        cells = ("-" if value is None else f"{value:.4g}" for value in values)
        self._lines.append(f"{name:<58}" + "".join(f"{cell:>9}" for cell in cells))

    def _add_pace(self, commits: list[Record]) -> None:
        parts = self._split([commit for commit in commits if "costs" in commit])
        self._add_row("steps an hour", [len(part) * 3600 / self._part_s for part in self._split(commits)])
        for name in ("mean_cpu_s", "migrants", "most_peers"):
            self._add_row(f"{name}, in the median step",
                          [statistics.median(each["costs"][name] for each in part) if part else None for part in parts])

    def _add_watch(self, looks: list[Record]) -> None:
        answered = [look for look in looks if "error" not in look]
        for name in ("kept", "second_step", "series_rows", "snapshot_files"):
            self._add_row(f"{name}, at the end", [part[-1][name] if part else None for part in self._split(answered)])
        self._add_row("share of the disks in use, at most",
                      [max((look["disk_used_bytes"] / max(1, look["disk_usable_bytes"]) for look in part), default=None)
                       for part in self._split(answered)])

    def _add_holdings(self, servers: list[list[Record]]) -> None:
        """A restart would hide a leak, so only servers that kept one process all day count."""
        steady = [self._split(samples) for samples in servers if len({sample["pid"] for sample in samples}) == 1]
        for name in sorted({name for samples in servers for sample in samples for name in sample["held"]}):
            peaks = [[max(sample["held"].get(name, 0) for sample in parts[part]) for parts in steady if parts[part]]
                     for part in range(PARTS)]
            self._add_row(f"{name}: the median server's peak",
                          [statistics.median(each) if each else None for each in peaks])
            self._add_row(f"{name}: the highest peak", [max(each, default=None) for each in peaks])
        self._lines.append(f"Those peaks are of the {len(steady)} of {len(servers)} servers that never restarted.")

    def describe(self, commits: list[Record]) -> str:
        looks = [look for path in self._folder.rglob("watch.jsonl") for look in _read_lines(path)]
        self._add_row("until second", [(part + 1) * self._part_s for part in range(PARTS)])
        self._add_pace(commits)
        self._add_watch(looks)
        self._add_holdings([_read_lines(path) for path in self._folder.rglob("*.growth")])
        self._lines.append(f"{sum('error' in look for look in looks)} of {len(looks)} looks at the pool failed.")
        if looks and "error" not in looks[-1]:
            self._lines.append(f"At the end, the snapshots {looks[-1]['missing_snapshots']} were missing, and the "
                               f"alerts were {looks[-1]['alerts']}.")
        return "\n".join(self._lines)
