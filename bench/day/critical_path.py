"""Follows the chain of jobs and messages that the steps of a day have waited for, from the last step back to the first.

It needs the lines of src/run/trace.h from servers whose clocks agree, and a single run without substeps. Each moment
of the chain has one cause, so the causes add up to the whole time.
"""

import bisect
import collections
import dataclasses
import datetime
from collections.abc import Iterable, Iterator
from pathlib import Path

# By the first byte of a message between two force passes (src/gravity/exchange/bit_stream.h).
KINDS = dict(cells0="borders", cells3="requests", cells4="cells", cells6="early requests", cells7="requests",
             cells8="cells", member_summary="summaries", group_summary="summaries", offer="migrants",
             request="migrants", forecast="migrants")
# The jobs of a step, by their phase and stage, and the messages that each may have to wait for. Others fill a wait.
AWAITED = {("load", "none"): None, ("drift", "none"): None, ("drift", "drift"): None,
           ("migrate", "migrate"): "migrants", ("tree", "build"): "borders", ("tree", "forward"): "summaries",
           ("forces", "walk"): "cells", ("forces", "kick"): "cells", ("kick", "kick"): "cells"}
NO_WAIT_S = 0.003  # One job follows another within this time.
TRANSITS_SHOWN = 5


@dataclasses.dataclass
class Job:
    server: str
    step: int
    phase: str
    awaited: str | None
    start: float
    end: float
    before: "Job | None"

    def takes_top(self) -> bool:
        return self.phase == "forces" and not (self.before and self.before.phase == "forces")


@dataclasses.dataclass
class Message:
    sender: str
    receiver: str
    kind: str
    size: int
    sent: float
    after: Job | None  # The sender's last job by then.
    got: float = 0


@dataclasses.dataclass
class Link:
    """A stretch of the chain."""
    cause: str
    start: float
    end: float
    server: str
    step: int
    message: Message | None = None


class Trace:
    def __init__(self, lines: Iterable[str]) -> None:
        self.jobs: list[Job] = []
        self.arrivals: dict[str, list[Message]] = collections.defaultdict(list)
        last: dict[str, Job] = {}
        running: dict[str, Job | None] = {}
        slices: dict[str, str] = {}
        under_way: dict[tuple[str, ...], Message] = {}
        events = [(datetime.datetime.fromisoformat(line[:23]).timestamp(), line.split()[3:]) for line in lines
                  if line.startswith(" trace ", 23)]
        got = []
        for at, (server, what, *rest) in sorted(events, key=lambda event: event[0]):
            if what == "job":
                running[server] = None
                step, phase, stage = rest
                if (phase, stage) in AWAITED:
                    awaited = slices.pop(server, AWAITED[phase, stage])
                    running[server] = Job(server, int(step), phase, awaited, at, at, last.get(server))
            elif what == "awaits":
                slices[server] = rest[0]
            elif what == "done" and (job := running.pop(server, None)):
                job.end = at
                last[server] = job
                self.jobs.append(job)
            elif what == "sent":
                step, kind, peer, size = rest
                under_way[server, peer, step, kind, size] = Message(server, peer, KINDS.get(kind, kind), int(size), at,
                                                                    last.get(server))
            elif what == "got":
                step, kind, peer, size = rest
                key = (peer, server, step, kind, size)
                got.append((at, key, under_way.get(key)))
        for at, key, message in got:
            # Within one millisecond, a message's two lines may be in either order.
            if (message := message or under_way.get(key)) and message.sent <= at:
                self.arrivals[message.receiver].append(dataclasses.replace(message, got=at))

    def _last_arrival(self, server: str, since: float, until: float, kinds: tuple[str, ...],
                      sender: str | None = None) -> Message | None:
        arrivals = self.arrivals[server]
        first, end = (bisect.bisect(arrivals, at, key=lambda message: message.got) for at in (since, until))
        latest_first = reversed(arrivals[first:end])
        return next((each for each in latest_first if each.kind in kinds and sender in (None, each.sender)), None)

    def _message_awaited(self, job: Job) -> Message | None:
        kind = "summaries" if job.takes_top() else job.awaited
        if not job.before or not kind or job.start - job.before.end < NO_WAIT_S:
            return None
        return self._last_arrival(job.server, job.before.end, job.start, (kind,))

    def _request_of(self, reply: Message) -> Message | None:
        """None if the reply had to wait for its sender's own tree or top, and so not for the request."""
        request = self._last_arrival(reply.sender, 0, reply.sent, ("requests", "early requests"), reply.receiver)
        job = reply.after
        while request and job and job.end > request.got:
            if job.phase == "tree" or (request.kind == "requests" and job.takes_top()):
                return None
            job = job.before
        return request

    def chain(self, end: float) -> Iterator[Link]:
        """Backwards from the last end of a step by that time."""
        kicks = [job for job in self.jobs if job.phase == "kick"]
        job = next((kick for kick in reversed(kicks) if kick.end <= end), None)
        while job:
            step = job.step
            yield Link(f"computing: {job.phase}", job.start, job.end, job.server, step)
            at, server, before, cause = job.start, job.server, job.before, "other work, or waking up"
            message = self._message_awaited(job)
            if job.phase == "load":
                cause = "faults: from the last step to the next epoch"
                before = next((kick for kick in reversed(kicks) if kick.step <= step and kick.end <= at), None)
            elif job.phase == "drift":
                cause = "storing a slice to take over" if job.awaited else "the plan"
            while message:
                yield Link(cause, message.got, at, server, step)
                kind = "a slice to take over" if message.kind.startswith("slice") else message.kind
                yield Link(f"in transit: {kind}", message.sent, message.got, message.sender, step, message)
                at, server, before = message.sent, message.sender, message.after
                message = self._request_of(message) if message.kind == "cells" else None
                cause = "answering requests" if message else "other work, or waking up"
            if before:
                yield Link(cause, before.end, at, server, step)
            job = before


def describe(links: Iterable[Link], start: float, steps: int) -> str:
    """The seconds that a step has waited for each cause since `start`."""
    seconds: dict[str, float] = collections.defaultdict(float)
    transits = []
    for link in links:
        if link.end <= start:
            break
        seconds[link.cause] += link.end - max(link.start, start)
        if link.message:
            transits.append((link.end - link.start, link.step, link.message.kind, link.message.size))
    lines = [f"  {sum_s / steps:5.2f} {cause}" for cause, sum_s in sorted(seconds.items())]
    longest = (f"{time_s:.1f} s for {size / 1e6:.1f} MB of {kind} in step {step}"
               for time_s, step, kind, size in sorted(transits, reverse=True)[:TRANSITS_SHOWN])
    return "\n".join(["The seconds of a step, along the chain that it waited for:", *lines,
                      f"  The longest transits: {'; '.join(longest)}"])


def read(folder: Path) -> Trace:
    logs = (path.read_text(errors="replace") for path in folder.rglob("server-*.log"))
    return Trace(line for log in logs for line in log.splitlines())
