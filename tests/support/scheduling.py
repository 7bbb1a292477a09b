"""Starts the longest system tests first, so that all workers finish together, and picks the short ones for
`make check`. The times are in tests/durations.txt. A test that is not listed there counts as short."""

import fcntl
from collections import Counter
from pathlib import Path

from xdist.scheduler import LoadScheduling

LONG_S = 8
VERY_LONG_S = 60
LONGEST_RUN = 4  # Of short tests for one worker. A new file of long tests is not listed yet, and must be shared too.


def read_durations(path):
    lines = path.read_text().splitlines() if path.exists() else []
    return {name: int(seconds) for seconds, name in (line.split(" ", 1) for line in lines)}


DURATIONS = read_durations(Path(__file__).parents[1] / "durations.txt")


def longest_first(items):
    """The n-th longest test of a file counts with an n-th of its time. Otherwise all the fault campaigns would start
    together, and starve each other. Short tests keep their order, since neighbours share fixtures."""
    seen, weights = Counter(), {}
    for item in sorted(items, key=lambda item: -DURATIONS.get(item.nodeid, 0)):
        seen[item.path] += 1
        weights[item.nodeid] = DURATIONS.get(item.nodeid, 0) / seen[item.path]
    return sorted(items, key=lambda item: -weights[item.nodeid])


class LongTestsSingly(LoadScheduling):
    """xdist hands out runs of neighbouring tests, which would give one worker all the longest."""

    def _seconds(self, index):
        return DURATIONS.get(self.collection[index], 0)

    def _send_tests(self, node, num):
        queue = self.node2pending[node]
        if self.pending and not self._seconds(self.pending[0]):
            super()._send_tests(node, min(num, LONGEST_RUN))
        # A worker starts a test only once it knows its next. Behind a very long one, that is the shortest.
        while self.pending and len(queue) < 2:
            if queue and self._seconds(queue[0]) >= VERY_LONG_S:
                self.pending.insert(0, self.pending.pop())
            super()._send_tests(node, 1)


class DurationRecorder:
    """Updates a file of durations with the tests that have run."""

    def __init__(self, path):
        self.path, self.seconds = path, Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        with open(self.path, "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # `make test` runs two sessions side by side.
            durations = sorted({**read_durations(self.path), **self.seconds}.items())
            file.truncate(0)
            file.writelines(f"{seconds:.0f} {name}\n" for name, seconds in durations if seconds >= LONG_S)
