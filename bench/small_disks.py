#!/usr/bin/python3
"""Measures what small disks cost a run and its readers, and how soon lost steps come back. It takes about two minutes
on 32 cores, and prints a line of JSON for each pool.

    PYTHONPATH=tests DRIFTWELL=build/bin/driftwell bench/small_disks.py
"""

import json
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from support.consortium import Consortium
from support.program import wait_until
from support.stored_steps import (get_json, largest_run, lose, pool_of, return_on_empty_disks, status_of,
                                  wait_for_step)

Figures = dict[str, object]
READING_S = 70


def bytes_without_queries(folder: Path) -> Figures:
    """Two million particles for each server, on disks of 4 GiB."""
    particles, first, last = 6_000_000, 20, 120
    with pool_of(folder, "abc", "--disk", "4GiB") as labs:
        labs.operate("submit", "--ic", f"merger:n={particles},seed=1", "--steps", last)
        wait_for_step(labs, last)
        commits = get_json(labs, f"/v1/history?from={first}")["commits"]
    written = sum(commit["costs"]["bytes"].get("written", 0) for commit in commits)
    return {"bytes": round(written / particles / len(commits), 2),
            "step_s": round(sum(commit["interval_s"] for commit in commits) / len(commits), 2)}


def read_shown_steps(labs: Consortium, names: str, age_s: float) -> Figures:
    """A reader asks for steps that were shown `age_s` before, each until it gets it."""
    first, end = status_of(labs)["step"], time.monotonic() + READING_S
    waits_s: list[float] = []
    statuses: set[int] = set()
    while time.monotonic() < end:
        shown = status_of(labs)
        time.sleep(age_s)
        asked = time.monotonic()
        while (answer := labs.request("a", f"/v1/steps/{shown['step']}")).status == 503 and time.monotonic() < end:
            statuses.add(503)
        statuses.add(answer.status)
        if answer.status == 200:
            assert json.loads(answer.body)["digest"] == shown["digest"]
            waits_s.append(round(time.monotonic() - asked, 1))
    return {"waits_s": waits_s[:10], "statuses": sorted(statuses), "steps": status_of(labs)["step"] - first,
            "waits_for_room": sum(labs.log(name).read_text().count("the run waits for room") for name in names)}


def beside_the_largest_run(folder: Path, names: str, lost: str, age_s: float) -> Figures:
    with pool_of(folder, names, "--disk", "25MB") as labs:
        labs.operate("submit", "--ic", f"merger:n={largest_run(labs) * 97 // 100}", "--substeps", 4, "--steps", 1900)
        lose(labs, lost)
        return read_shown_steps(labs, names[:len(names) - len(lost)], age_s)


def lost_kept_steps(folder: Path) -> Figures:
    """Two of seven disks are emptied at once."""
    with pool_of(folder, "abcdefg") as labs:
        labs.operate("submit", "--ic", "merger:n=5000", "--substeps", 3, "--keep-every", 16, "--balance", "scrambled")
        wait_until(lambda: (status_of(labs)["step"] or 0) >= 1000, "step 1,000")
        return_on_empty_disks([labs.servers["f"], labs.servers["g"]])
        began = time.monotonic()
        lost = wait_until(lambda: status_of(labs)["short_of_copies"]["unreadable_steps"], "the loss to be found")
        wait_until(lambda: not any(status_of(labs)["short_of_copies"].values()), "the steps to come back")
        return {"lost": lost, "back_after_s": round(time.monotonic() - began, 1)}


POOLS: dict[str, Callable[[Path], Figures]] = {
    "no queries": bytes_without_queries,
    "late reader": lambda folder: beside_the_largest_run(folder, "abcd", "", 20),
    "1 of 4 lost": lambda folder: beside_the_largest_run(folder, "abcd", "d", 3),
    "2 of 5 lost": lambda folder: beside_the_largest_run(folder, "abcde", "de", 3),
    "3 of 6 lost": lambda folder: beside_the_largest_run(folder, "abcdef", "def", 3),
    "lost steps": lost_kept_steps,
}


def measure(name: str) -> str:
    with tempfile.TemporaryDirectory() as folder:
        try:
            return json.dumps({name: POOLS[name](Path(folder))})
        except (AssertionError, OSError) as error:  # The other pools' figures still count.
            return json.dumps({name: repr(error)[:250]})


if __name__ == "__main__":
    with ProcessPoolExecutor(len(POOLS)) as workers:
        print(*workers.map(measure, POOLS), sep="\n")
