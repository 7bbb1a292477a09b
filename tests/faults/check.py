#!/usr/bin/python3
"""Compares a record of what clients were told with a fault-free `evolve`, promise by promise.

FOLDER is the output of campaign.py or operations.py, or holds clients*.jsonl from record.py, and then --ic says what
was run. Any other flags go to `evolve`. It shares no code with the product, and exits with status 1 if a promise was
broken, or if the record should have tested one and did not.
"""

import argparse
import collections
import functools
import statistics
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import answers, promises, reference, run_promises
from faults.history import History
from faults.runs import Runs

COMPLAINTS_SHOWN = 5
ANSWERED = {**{kind: f"3: {kind} is of the step that it names" for kind in answers.JUDGES},
            "everything": "1: a whole step has each particle once, bit for bit"}
ON_DISKS = "2: a shown step is whole on the disks, less any one machine"
EXPORTED = "2: export gives that step, less any one machine"
MINORITIES = "5: without a majority nothing advances"
REFUSALS = "refusals are 404, 410, 429 or 503"
PRINTED = "run prints each step once and in order"
RECOVERS = "the pool recovers by itself"
NO_CRASH = "no server crashes, and no sanitizer reports anything"


def judge_answer(exchange, particles, _physics):
    complaint = answers.judge(exchange, particles)
    yield (ANSWERED[exchange["kind"]],
           complaint and f"{promises.describe(exchange)}, step {exchange['step']}: {complaint}")


def judge_disks(machines, step, export_flags, particles, physics):
    for verdict in promises.two_machines_hold(machines, step, particles, physics):
        yield ON_DISKS, verdict
    for verdict in promises.export_needs_no_one_machine(machines, step, particles, export_flags):
        yield EXPORTED, verdict


def tasks_by_step(history, export_flags=()):
    tasks = collections.defaultdict(list)
    for answer in history.answers:
        for step in answers.steps_covered(answer):
            tasks[step].append(functools.partial(judge_answer, {**answer, "step": step}))
    for event in history.events("disks"):
        step = history.shown.newest_at(event["at"])
        machines = promises.machines_in(history.folder / event["folder"])
        tasks[step].append(functools.partial(judge_disks, machines, step, export_flags))
    return dict(tasks)


def judge_run(history, truth, first_step=0):
    """Maps the promises about any one run to their verdicts."""
    return {
        "1: every step has N particles": promises.every_step_has_n(history, truth),
        "2: no server goes back past a commit": promises.no_server_goes_back(history),
        "3: every answer names the step asked for": promises.answers_name_their_step(history),
        "4: every digest is that of evolve": promises.digests_match(history, truth),
        "4: equal questions get equal answers": promises.answers_never_vary(history),
        "4: every energy is that of evolve": promises.energies_match(history, truth),
        "4: every time is that of evolve": promises.times_match(history, truth),
        MINORITIES: promises.minorities_stop(history),
        "latest never goes back for a client": promises.latest_never_goes_back(history),
        "a named step stays for 30 s": promises.named_steps_stay(history, first_step),
        "a committed step is never a 404, and latest is never gone": promises.committed_steps_are_known(history),
        REFUSALS: promises.refusals_are_documented(history),
        PRINTED: promises.lines_come_once_and_in_order(history),
        RECOVERS: promises.nothing_stalled(history),
    }


def judge_runs(history, ic, flags):
    """For a record of operations.py. Returns maps of promises to verdicts, and further (promise, verdict) pairs."""
    runs = Runs(history, ic, flags)
    tasks = {run: tasks_by_step(run.history, ["--run", run.name]) for run in runs}
    judged = runs.compute_truth(tasks, run_promises.steps_on_disks(runs))
    maps = [judge_run(run.history, run.truth, run.first_step) for run in runs]
    return [*maps, run_promises.judge(runs)], judged


def check(history, ic, flags=()):
    """Maps each promise to its verdicts."""
    if history.events("operator"):
        maps, judged = judge_runs(history, ic, flags)
    else:
        truth, judged = reference.replay(ic, flags, history.last_step, tasks_by_step(history))
        maps = [judge_run(history, truth)]
    verdicts = collections.defaultdict(list)
    for promise, each in (item for by_promise in maps for item in by_promise.items()):
        verdicts[promise] += each
    for promise, verdict in judged:
        verdicts[promise].append(verdict)
    for crash in history.events("crash"):
        verdicts[NO_CRASH].append(crash["what"])
    return dict(sorted(verdicts.items()))


def untested(history, verdicts):
    """The promises that have no verdict, though the record should have given them some."""
    # A record need hold no cut and no refusal. `minorities_stop` itself demands evidence of each cut.
    expected = set(verdicts) - {MINORITIES, REFUSALS, PRINTED, RECOVERS}
    if history.events("run"):
        expected |= {*ANSWERED.values(), ON_DISKS, EXPORTED, PRINTED}
    if history.events("operator"):
        expected -= run_promises.not_called_for(history)
    if history.events("fault"):
        expected.add(RECOVERS)
    return sorted(promise for promise in expected if not verdicts.get(promise))


def print_verdicts(verdicts):
    print(f"{'checked':>8} {'broken':>7}  promise")
    for promise, each in verdicts.items():
        complaints = list(filter(None, each))
        print(f"{len(each):8} {len(complaints):7}  {promise}")
        for complaint in complaints[:COMPLAINTS_SHOWN]:
            print(" " * 20 + complaint)


def print_gaps(history):
    """The waits for a new step. A fault is charged with those that end between its start and the next fault's."""
    gaps = history.shown.gaps()
    if not gaps:
        return
    lengths = sorted(length for _, length in gaps)
    print(f"\nSteps {history.shown.steps[0]} to {history.last_step}. Gaps between new steps: median",
          f"{statistics.median(lengths):.2f} s, 99th percentile {lengths[len(lengths) * 99 // 100]:.2f} s. Longest:")
    for start, length in sorted(gaps, key=lambda gap: -gap[1])[:10]:
        print(f"{length:8.2f} s from {start:.2f}, after step {history.shown.newest_at(start)}")

    faults, longest = history.events("fault"), collections.defaultdict(list)
    for fault, end in zip(faults, [fault["at"] for fault in faults[1:]] + [float("inf")]):
        during = [length for start, length in gaps if fault["at"] < start + length <= end]
        longest[fault["name"]].append(max(during, default=0))
    if longest:
        print(f"\n{'times':>8} {'median':>7} {'worst':>7}  longest gap in seconds, by fault")
    for name, each in sorted(longest.items()):
        print(f"{len(each):8} {statistics.median(each):7.2f} {max(each):7.2f}  {name}")


def report():
    """Checks the record that the command line names. Returns each promise's verdicts, and those that have none."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", metavar="FOLDER")
    parser.add_argument("--ic")
    options, flags = parser.parse_known_args()
    history = History(options.folder)
    if not history.answers or not (options.ic or history.events("run")):
        parser.error("the folder must hold some answers, and --ic is needed unless it comes from campaign.py")

    run = (history.events("run") or [{}])[0]
    verdicts = check(history, options.ic or run["ic"], [*run.get("physics", []), *flags])
    print_verdicts(verdicts)
    lacking = untested(history, verdicts)
    for promise in lacking:
        print("NOT TESTED:", promise)
    if not history.events("operator"):  # An operator's pauses would count as gaps.
        print_gaps(history)
    statuses = collections.Counter(exchange["status"] for exchange in history.exchanges if exchange["kind"] != "status")
    print("\nQueries by HTTP status (0 for no answer):", dict(sorted(statuses.items())))
    return verdicts, lacking


def exit_status(verdicts, lacking):
    return 1 if lacking or any(any(each) for each in verdicts.values()) else 0


def main():
    return exit_status(*report())


if __name__ == "__main__":
    sys.exit(main())
