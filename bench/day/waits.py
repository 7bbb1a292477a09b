"""Gives each query of a day that missed its target a likely cause, from the client's log and the servers' debug logs.

The servers do not name queries. So the cause is the slow piece of work, of a fitting class, that ended last while the
query waited. That is a guess for any one query, but shows the large causes.
"""

import bisect
import collections
import datetime
import re
from pathlib import Path
from typing import NamedTuple

from day.plan import Plan

SLOW_WORK = re.compile(r"Slow (\w+) work: it queued for (\S+) s, and ran for (\S+) s")
REBUILDS = ("indexing", "preparing")
ABSENCES = ("pause", "kill", "power-loss")
FAULT_LINGERS_S = 3
OPENING_S = 5  # Servers answer no query from an election until its epoch has opened, which takes up to this long.
LATE_PART = 0.6  # A piece that ended before this part of the wait was over cannot be its cause.


class Group(NamedTuple):
    name: str
    target_s: float
    work: tuple[str, ...]


SMALL = Group("small", 1, ("small", "lookup", *REBUILDS))
WIDE = Group("wide", 6, ("wide", "answering", *REBUILDS))
TRACKS = Group("tracks", 2, SMALL.work)
OTHER = Group("other", float("inf"), ("bulk", *WIDE.work))
GROUPS = {"cutout": SMALL, "ids": SMALL, "profile": WIDE, "histogram": WIDE, "picture": WIDE, "tracks": TRACKS,
          "centres": OTHER, "large_cutout": OTHER, "subsample": OTHER, "burst_picture": OTHER}


class Piece(NamedTuple):
    end_s: float
    start_s: float
    server: int
    work: str


def read_pieces(folder: Path, start: float) -> list[Piece]:
    pieces = []
    for path in folder.rglob("server-*.log"):
        for line in path.read_text(errors="replace").splitlines():
            if slow := SLOW_WORK.search(line):
                end_s = datetime.datetime.fromisoformat(" ".join(line.split()[:2])).timestamp() - start
                server = int(path.stem.removeprefix("server-"))
                pieces.append(Piece(end_s, end_s - float(slow[2]) - float(slow[3]), server, slow[1]))
    return sorted(pieces)


def find_cause(plan: Plan, pieces: list[Piece], group: Group, start_s: float, end_s: float, was_refused: bool) -> str:
    def having(*kinds: str) -> set[int]:
        return {fault.server for fault in plan.faults
                if fault.kind in kinds and fault.start_s < end_s and start_s < fault.end_s + FAULT_LINGERS_S}

    if was_refused and len(having(*ABSENCES)) > 1:
        return "refused again and again, with two servers away"
    first, last = (bisect.bisect(pieces, (at_s,)) for at_s in (start_s + LATE_PART * (end_s - start_s), end_s))
    fitting = [piece for piece in pieces[first:last]
               if piece.work in group.work and (piece.work in REBUILDS or piece.start_s >= start_s)]
    if not fitting:
        return "nothing on a holder: the server that was asked, or a link"
    piece = fitting[-1]
    absence = ", with a server away" if having(*ABSENCES) else ""
    if any(each.server in having("slow-disk") for each in fitting[-3:]):
        return "a slow disk" + absence
    if piece.server in having("slow-cpu"):
        return "a slowed CPU"
    return "sorting or rebuilding" + absence if piece.work in REBUILDS else f"the queue of {piece.work} work"


def print_causes(folder: Path, plan: Plan, start: float, openings: list[float]) -> None:
    """`start` is the Unix time at which the day began, and `openings` are those at which epochs opened."""
    pieces = read_pieces(folder, start)
    counts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for path in folder.rglob("queries.tsv") if pieces else []:
        for line in path.read_text().splitlines():
            began, kind, status, _, latency_s, first_status, tries = line.split("\t")[:7]
            group = GROUPS.get(kind)
            if group is None or (status == "200" and float(latency_s) <= group.target_s):
                continue
            start_s = float(began) - start
            was_refused = first_status == "503" and int(tries) > 2
            cause = find_cause(plan, pieces, group, start_s, start_s + float(latency_s), was_refused)
            end = float(began) + float(latency_s)
            if any(at - 1 < float(began) < end < at + OPENING_S for at in openings):
                cause = "the first seconds of an epoch"
            counts[cause][group.name if status == "200" else "never"] += 1
    columns = ("never", "small", "wide", "tracks")
    if counts:
        print(f"{'Unanswered and late queries, by their likely cause':60}" + "".join(f"{name:>7}" for name in columns))
    for cause, row in sorted(counts.items(), key=lambda entry: -entry[1].total()):
        print(f"  {cause:58}" + "".join(f"{row[name]:7}" for name in columns))
