"""Marks the assertion of a test in tests/known_issues that an open bug breaks."""

import contextlib

import pytest

from support.program import ROOT


@contextlib.contextmanager
def known_issue(name):
    """The assertion or `wait_until` in this block is expected to fail, for the bug of journal/bugs/open/NAME.md.

    Any other error fails the test, as does any failure outside the block, and so does a pass.
    """
    entry = f"journal/bugs/open/{name}.md"
    assert (ROOT / entry).exists(), f"{entry} does not describe this bug"
    try:
        yield
    except (AssertionError, TimeoutError) as failure:
        first_line = str(failure).partition("\n")[0]
        pytest.xfail(f"{entry}: {first_line[:200]}")
    pytest.fail(f"The bug of {entry} did not show. If it is fixed, move this test to the folder of its subject.")
