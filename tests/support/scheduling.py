"""Starts the longest system tests first, so that all workers finish together, and picks the short ones for
`make check`. The times are in tests/durations.txt. A test that is not listed there counts as short."""

from collections import Counter
from pathlib import Path

from xdist.scheduler import LoadScheduling

LONG_S = 8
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

    def _send_tests(self, node, num):
        if self.pending and self.collection[self.pending[0]] in DURATIONS:
            num = max(0, 2 - len(self.node2pending[node]))  # A worker starts a test only once it knows its next.
        super()._send_tests(node, min(num, LONGEST_RUN))


class DurationRecorder:
    """Updates a file of durations with the tests that have run."""

    def __init__(self, path):
        self.path, self.seconds = path, Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        durations = sorted({**read_durations(self.path), **self.seconds}.items())
        self.path.write_text("".join(f"{seconds:.0f} {name}\n" for name, seconds in durations if seconds >= LONG_S))
