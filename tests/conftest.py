"""Fixtures for every test that drives the built program. The helpers behind them are in support/."""

import contextlib
import functools
import shutil

import pytest

from support import program
from support.pool import Pool


def pytest_collection_modifyitems(items):
    """Workers take runs of neighbouring tests. The fault campaigns take minutes each, so they are spread over the first
    half of the list, or one worker would still be running them in turn when all others had finished."""
    campaigns = [item for item in items if item.path.name == "test_faults.py"]
    items[:] = [item for item in items if item not in campaigns]
    spacing = len(items) // (2 * len(campaigns) + 1)
    for index, campaign in enumerate(campaigns):
        items.insert(index * (spacing + 1), campaign)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Each pool's etcd takes hundreds of megabytes, so a test's folder is kept only if the test fails."""
    report = (yield).get_result()
    item.has_failed = getattr(item, "has_failed", False) or report.failed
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
