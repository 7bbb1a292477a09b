"""Each test here stages an open bug, and ends with the promise that it breaks:

    with known_issue("NAME"):  # From support.known_issue. The bug is that of journal/bugs/open/NAME.md.
        assert ...

Only that assertion is expected to fail, and it must fail in every run. If the bug depends on timing, show it in virtual
time: in the simulator (support/simulator.py), or in a unit test here (support/known_issue.h). The README lists these
bugs. When one is fixed, its test moves to the folder of its subject, without the `with`."""

import inspect
from pathlib import Path

import pytest


def pytest_runtest_setup(item):
    if Path(__file__).parent in item.path.parents and "with known_issue(" not in inspect.getsource(item.function):
        pytest.fail("This test does not say which of its assertions is expected to fail.")
