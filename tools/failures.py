#!/usr/bin/python3
"""Usage: failures.py RESULTS_FOLDER

Prints the names and messages of the tests that have failed, from the folder that test.sh fills. It may be called while
the tests run, or after they were killed.
"""

import json
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

MESSAGE_LINES = 6
FAILURES_WITH_MESSAGES = 8  # Further ones are only named.
LINE_CHARACTERS = 300

CTEST_LINE = re.compile(r"^(?: *\d+/\d+ Test +#\d+: (\S+) \.* *(.*)| +Start +\d+: .*|\d+% tests passed.*)$", re.M)
GTEST_CASE = re.compile(r"^\[ RUN +\] (\S+)\n(.*?)(?:^\[ +(OK|FAILED|SKIPPED) +\] |\Z)", re.M | re.S)
GTEST_MESSAGE = re.compile(r"^\S+( file)?: Failure$", re.M)


class Failure(NamedTuple):
    name: str
    message: list[str]


def lines_of(text: str) -> list[str]:
    return [line for line in text.splitlines() if line.strip()]


def failures_of_program(program: str, verdict: str, output: str) -> list[Failure]:
    """A case that has begun and not ended is the one that crashed."""
    failures = []
    for case, said, ending in GTEST_CASE.findall(output):
        if ending == "FAILED":
            first = GTEST_MESSAGE.search(said)
            failures.append(Failure(f"{program}: {case}", lines_of(said[first.start() if first else 0:])))
        elif not ending:
            failures.append(Failure(f"{program}: {case} ({verdict})", lines_of(said)[-MESSAGE_LINES:]))
    return failures or [Failure(f"{program} ({verdict})", lines_of(output)[-MESSAGE_LINES:])]


def failures_of_ctest(log: str) -> Iterator[Failure]:
    _, *parts = CTEST_LINE.split(log)
    for program, verdict, output in zip(parts[::3], parts[1::3], parts[2::3]):
        if program and not verdict.startswith(("Passed", "***Skipped")):
            yield from failures_of_program(program, " ".join(verdict.lstrip("*").split()), output)


def failures_of_pytest(record: Path) -> Iterator[Failure]:
    """tests/support/failure_record.py writes a line for each failure."""
    for line in record.read_text().splitlines() if record.exists() else []:
        name, message = json.loads(line)
        yield Failure(name, lines_of(message))


def failures_of_stage(log: Path, verdict: str | None) -> list[Failure]:
    text = log.read_text(errors="replace")
    failures = [*failures_of_ctest(text), *failures_of_pytest(log.with_suffix(".failures"))]
    if verdict is None:
        failures.append(Failure(f"the stage {log.stem} has not ended", lines_of(text)[-2:]))
    elif verdict != "passed" and not failures:
        failures.append(Failure(f"the stage {log.stem}", lines_of(text)[-MESSAGE_LINES:]))
    return failures


def main() -> None:
    results = Path(sys.argv[1])
    verdicts = dict(line.split()[:2] for line in (results / "summary").read_text().splitlines())
    failures = [failure for log in sorted(results.glob("*.log"))
                for failure in failures_of_stage(log, verdicts.get(log.stem))]
    failures.sort(key=lambda failure: failure.name.endswith("has not ended"))
    for number, failure in enumerate(failures):
        print(f"FAILED {failure.name}")
        for line in failure.message[:MESSAGE_LINES] if number < FAILURES_WITH_MESSAGES else []:
            print(f"    {line[:LINE_CHARACTERS]}")
    if not failures:
        print("No test has failed.")


if __name__ == "__main__":
    main()
