"""Each test here stages an open bug, and ends with the promise that it breaks:

    with known_issue("NAME"):  # From support.known_issue. The bug is that of journal/bugs/open/NAME.md.
        assert ...

Only that assertion is expected to fail. Give `always=False` if the bug does not show in every run. The README lists these
bugs. When one is fixed, its test moves to the folder of its subject, without the `with`."""

import inspect
from pathlib import Path

import pytest


def pytest_runtest_setup(item):
    if Path(__file__).parent in item.path.parents and "with known_issue(" not in inspect.getsource(item.function):
        pytest.fail("This test does not say which of its assertions is expected to fail.")
