"""A plugin of pytest that writes down each failure at once, for tools/failures.py."""

import json
from pathlib import Path

import pytest


class FailureRecord:
    def __init__(self, path: Path) -> None:
        self.path = path

    def pytest_runtest_logreport(self, report: pytest.TestReport | pytest.CollectReport) -> None:
        if not report.failed:
            return
        crash = getattr(report.longrepr, "reprcrash", None)
        last_lines = "\n".join(report.longreprtext.splitlines()[-4:])
        message = f"{crash.path}:{crash.lineno}: {crash.message}" if crash else last_lines
        with self.path.open("a") as record:
            print(json.dumps([report.nodeid, message]), file=record)

    pytest_collectreport = pytest_runtest_logreport
