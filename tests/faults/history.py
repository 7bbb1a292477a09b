"""A record, as read from its folder, and what it says about when each step was first shown."""

import bisect
import copy
import itertools
import json
from pathlib import Path


# Requests that list, pin or replay steps. Only run_promises.py judges them.
MANAGEMENT_KINDS = {"runs", "steps", "pin", "unpin", "replay", "progress", "commit", "record"}


def whole_lines(file):
    """Parses lines of JSON, and stops at the first that is not finished. Its writer was killed, or is still at work, in
    which case the next read would give the rest of that line as if it were a whole one."""
    return map(json.loads, itertools.takewhile(lambda line: line.endswith("\n"), file))


def read_lines(paths):
    lines = []
    for path in paths:
        with open(path) as file:
            lines += whole_lines(file)
    return lines


def asked_step(exchange):
    """The step that a request asked for by number, if it did."""
    words = exchange["path"].split("/")
    return int(words[3]) if words[2] == "steps" and len(words) > 3 and words[3].isdigit() else None


def told_step(exchange):
    """The step that an answer was about, if there was one."""
    if exchange["status"] != 200 or "malformed" in exchange or exchange["kind"] in MANAGEMENT_KINDS:
        return None
    if exchange["kind"] == "history":
        return max((commit["step"] for commit in exchange["answer"]), default=None)
    return exchange["answer"]["step"] if exchange["kind"] == "status" else exchange.get("step")


class Timeline:
    """The newest step that had been shown by any given time, from (time, step) pairs."""

    def __init__(self, sightings):
        self.times, self.steps = [], []
        for time, step in sorted(sightings):
            if not self.steps or step > self.steps[-1]:
                self.times.append(time)
                self.steps.append(step)

    def newest_at(self, time):
        index = bisect.bisect_right(self.times, time)
        return self.steps[index - 1] if index else -1

    def gaps(self):
        """(start, length) of each wait for a new step."""
        return [(start, end - start) for start, end in zip(self.times, self.times[1:])]


class History:
    """clients*.jsonl come from record.py. commits.jsonl (the --json lines of `run`) and events.jsonl are optional."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.exchanges = sorted(read_lines(self.folder.glob("clients*.jsonl")), key=lambda exchange: exchange["sent"])
        self.commits = read_lines(self.folder.glob("commits.jsonl"))
        self._events = read_lines(self.folder.glob("events.jsonl"))
        self.whole = self  # A part keeps this.
        self._index()

    def _index(self):
        self.answers = [exchange for exchange in self.exchanges if told_step(exchange) is not None]
        self.shown = Timeline([(answer["got"], told_step(answer)) for answer in self.answers] +
                              [(commit["at"], commit["step"]) for commit in self.commits if "at" in commit])
        self.last_step = max([0, *self.shown.steps[-1:], *(commit["step"] for commit in self.commits)])

    def part(self, exchanges, has_events):
        """A History of these exchanges alone, with or without the events and the printed lines."""
        part = copy.copy(self)
        part.exchanges = exchanges
        if not has_events:
            part.commits, part._events = [], []
        part._index()
        return part

    def events(self, name):
        return [event for event in self._events if event["event"] == name]
