"""Fixtures for every test that drives the built program. The helpers behind them are in support/."""

import contextlib
import functools
import shutil
from pathlib import Path

import pytest

from support import cores, program, scheduling
from support.failure_record import FailureRecord
from support.pool import Pool


def pytest_addoption(parser):
    parser.addoption("--short", action="store_true", help="leave out the tests that tests/durations.txt lists")
    parser.addoption("--record-durations", type=Path, metavar="FILE", help="update the times of the long tests in FILE")
    parser.addoption("--record-failures", type=Path, metavar="FILE", help="add each failure to FILE as it happens")
    parser.addoption("--cores", metavar="'0 1 ...'", help="confine each worker of xdist to a few of these cores")
    parser.addoption("--share-all", action="store_true", help="let each worker use all of those cores")


def pytest_configure(config):
    if (numbers := config.getoption("--cores")) and hasattr(config, "workerinput"):
        worker = int(config.workerinput["workerid"].removeprefix("gw"))
        cores.confine_worker(worker, list(map(int, numbers.split())), config.getoption("--share-all"))
    if (path := config.getoption("--record-durations")) and not hasattr(config, "workerinput"):
        config.pluginmanager.register(scheduling.DurationRecorder(path))
    if (path := config.getoption("--record-failures")) and not hasattr(config, "workerinput"):
        config.pluginmanager.register(FailureRecord(path))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    for item in items:
        cores.add_marks(item)
    if config.getoption("--short"):
        items[:] = [item for item in items if item.nodeid not in scheduling.DURATIONS]
    items[:] = scheduling.longest_first(items)


def pytest_xdist_make_scheduler(config, log):
    return scheduling.LongTestsSingly(config, log)


def ends_of_logs(folder):
    """For the report of a failure, since a CI machine's folders are gone when somebody reads it."""
    return [(f"The end of {log.name}", "\n".join(line[:200] for line in log.read_text(errors="replace").splitlines()[-6:]))
            for log in sorted(folder.glob("*.log"))[:8]]


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """The pools of all tests would fill the disk, so a test's folder is kept only if the test fails."""
    report = (yield).get_result()
    item.has_failed = getattr(item, "has_failed", False) or report.failed
    if report.failed and "tmp_path" in (item.funcargs or {}):
        report.sections += ends_of_logs(item.funcargs["tmp_path"])
    if call.when == "teardown" and not item.has_failed and "tmp_path" in (item.funcargs or {}):
        shutil.rmtree(item.funcargs["tmp_path"], ignore_errors=True)
        item.funcargs["tmp_path"].mkdir(exist_ok=True)  # Or pytest would use its name again, and `reference` is cached.


@pytest.fixture(scope="session")
def binary():
    return program.BINARY


@pytest.fixture(scope="session")
def driftwell():
    """driftwell("evolve", "--ic", ..., check=True) runs a command to its end, and returns the CompletedProcess."""
    return program.driftwell


@pytest.fixture(scope="session")
def reference():
    """reference(ic, steps, *flags) gives the digests of `evolve` for steps 0 to `steps`."""
    return functools.cache(program.evolve_digests)


@pytest.fixture
def start_pool(tmp_path):
    """start_pool(*flags) starts `driftwell run`, and returns its Pool. A second call with the same `name` resumes it.
    Whatever still runs at the end of the test is killed."""
    with contextlib.ExitStack() as pools:
        yield lambda *flags, name="run", **options: pools.enter_context(Pool(tmp_path / name, *flags, **options))
