"""Starts the longest system tests first, so that all workers finish together, and picks the short ones for
`make check`. The times are in tests/durations.txt. A test that is not listed there counts as short."""

import fcntl
import functools
from collections import Counter
from pathlib import Path

from xdist.scheduler import LoadScheduling

LONG_S = 8
VERY_LONG_S = 60


def read_durations(path):
    lines = path.read_text().splitlines() if path.exists() else []
    return {name: int(seconds) for seconds, name in (line.split(" ", 1) for line in lines)}


ROOT = Path(__file__).parents[2]
DURATIONS = read_durations(ROOT / "tests/durations.txt")


def file_of(name):
    return name.partition("::")[0]


@functools.cache
def shares_a_fixture(file):
    """The tests of such a file go to one worker, or each would set the fixture up again."""
    return '(scope="module")' in (ROOT / file).read_text()


def longest_first(items):
    """The n-th longest test of a file counts with an n-th of its time. Otherwise all the fault campaigns would start
    together, and starve each other. A file that shares a fixture counts as one test."""
    seen, totals, weights = Counter(), Counter(), {}
    for item in sorted(items, key=lambda item: -DURATIONS.get(item.nodeid, 0)):
        seen[item.path] += 1
        totals[item.path] += DURATIONS.get(item.nodeid, 1)
        weights[item] = DURATIONS.get(item.nodeid, 0) / seen[item.path]
    return sorted(items, key=lambda item: -(totals[item.path] if shares_a_fixture(item.path) else weights[item]))


class LongTestsSingly(LoadScheduling):
    """xdist hands out runs of neighbouring tests, which would give one worker all the longest."""

    def _seconds(self, index):
        return DURATIONS.get(self.collection[index], 0)

    def _send_next(self, node):
        """Sends the first pending test, and the others of its file if they share a fixture."""
        file = file_of(self.collection[self.pending[0]])
        together = self.pending[:1]
        if shares_a_fixture(file):
            together = [index for index in self.pending if file_of(self.collection[index]) == file]
        self.pending[:] = together + [index for index in self.pending if index not in together]
        super()._send_tests(node, len(together))

    def _send_tests(self, node, num):
        queue = self.node2pending[node]
        while self.pending and len(queue) < 2:  # A worker starts a test only once it knows its next.
            if queue and self._seconds(queue[0]) >= VERY_LONG_S:
                self.pending.insert(0, self.pending.pop())  # Only the shortest has to wait behind it.
            self._send_next(node)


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
