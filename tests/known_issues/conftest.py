"""Each test here asserts a promise that a known issue still breaks. docs/known-issues.md lists those issues.

All are expected to fail, so neither a failure nor a case that cannot be staged fails `make test`. When an issue is fixed,
its test moves to the folder of its subject."""

from pathlib import Path

import pytest


def pytest_collection_modifyitems(items):
    for item in items:
        if Path(__file__).parent in item.path.parents:
            item.add_marker(pytest.mark.xfail(reason="a known issue; see docs/known-issues.md", strict=False))
