"""`--help` sets a researcher's commands apart from an operator's."""

import re
from typing import Any


def test_each_command_is_under_its_heading(driftwell: Any) -> None:
    before, *lists = re.split(r"Commands for (?:researchers|operators):", driftwell("--help").stdout)
    researchers, operators = (set(re.findall(r"^  (\S+)", text, re.MULTILINE)) for text in lists)
    assert "Subcommands" not in before
    assert {"run", "submit", "query", "export"} <= researchers and {"found", "server", "revoke"} <= operators
