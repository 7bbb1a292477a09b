#!/usr/bin/python3
"""Force errors against direct summation, and what a step costs on one thread.

  workloads   a table of ordinary or awkward inputs at the default setting; exits 1 if one misses the reference
  setting     a table and a plot of error against time for --accuracy
"""

import argparse
import sys
import tempfile
from pathlib import Path

import matplotlib.figure
import matplotlib.ticker
import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support import direct, workloads
from support.program import driftwell, json_lines
from support.snapshots import read_hdf5, write_hdf5

CATALOGUE = workloads.ORDINARY | workloads.AWKWARD
SETTINGS = 1e-2, 3e-3, 1e-3, 3e-4, 1e-4, 3e-5, 1e-5
TIMED_STEPS = 20  # The fastest counts, since other work only ever adds time.


def measure(workload, arguments, *flags):
    """The report of direct.py at step `arguments.step`, and the fastest of the next steps on one thread, in seconds."""
    with tempfile.TemporaryDirectory() as folder:
        start, state = write_hdf5(Path(folder) / "start.hdf5", workload.snapshot), Path(folder) / "state.hdf5"
        driftwell("evolve", "--ic", start, *workload.flags(), *flags, "--steps", arguments.step, "--forces",
                  "--threads", direct.THREADS, "--out", state)
        timed = driftwell("evolve", "--ic", state, "--steps", TIMED_STEPS, "--threads", 1, "--json", "--out", start)
        seconds = min(line["interval_s"] for line in json_lines(timed.stdout)[1:])
        return direct.report(read_hdf5(state), workload, arguments.samples), seconds


def print_heading(first_column):
    print(f"| {first_column} | Median | 99% | 99.9% | Worst part: median | 99% | Potential: median | Step (s) |")
    print("|---" * 8 + "|")


def print_row(name, report, seconds):
    parts = np.max([found for part, (found, _) in report.items() if part not in ("all", "potential")], axis=0)
    errors = *report["all"][0], *parts[:2], report["potential"][0][0]
    print(f"| {name} |", " | ".join(f"{error:.1e}" for error in errors), f"| {seconds:.3f} |", flush=True)


def make(name, arguments):
    return CATALOGUE[name](np.random.default_rng(arguments.seed), arguments.n)


def table_of_workloads(arguments):
    print_heading("Input")
    missed = {}
    for name in arguments.names or [name for name in CATALOGUE if name != "outliers"]:  # That input is refused.
        report, seconds = measure(make(name, arguments), arguments)
        print_row(name.replace("_", " "), report, seconds)
        if misses := direct.misses(report):
            missed[name] = misses
    if missed:
        sys.exit(f"Over the reference accuracy: {missed}")


def plot_of_settings(arguments):
    print_heading("`--accuracy`")
    workload, errors, seconds = make("merger", arguments), [], []
    for setting in SETTINGS:
        report, step_s = measure(workload, arguments, "--accuracy", setting)
        print_row(f"{setting:.0e}", report, step_s)
        errors.append(report["all"][0])
        seconds.append(step_s)

    figure = matplotlib.figure.Figure(figsize=(7, 4.6), layout="constrained")
    axes = figure.subplots()
    for label, column, limit in zip(("median", "99%", "99.9%"), np.transpose(errors), direct.REFERENCE):
        (line,) = axes.loglog(seconds, column, "o-", label=label)
        axes.axhline(limit, color=line.get_color(), linestyle=":", linewidth=1)
    for setting, step_s, (median, *_) in zip(SETTINGS, seconds, errors):
        axes.annotate(f"{setting:.0e}", (step_s, median), (-6, -12), textcoords="offset points", ha="center",
                      fontsize=8)
    ticks = matplotlib.ticker.LogLocator(subs=(1, 2, 5))
    axes.xaxis.set(major_formatter="{x:g}", minor_formatter="", major_locator=ticks)
    axes.set(xlabel="Seconds a step, on one thread", ylabel="Relative force error",
             title=f"--accuracy on a merger of {arguments.n:,} particles")
    axes.legend(title="Dotted: the reference")
    figure.savefig(arguments.plot, dpi=120)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=("workloads", "setting"))
    parser.add_argument("names", nargs="*", help=f"of workloads (default: all): {', '.join(CATALOGUE)}")
    parser.add_argument("-n", type=lambda text: int(float(text)), default=500_000, help="particles")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--step", type=int, default=0, help="evolve to this step first")
    parser.add_argument("--samples", type=int, default=2000)
    parser.add_argument("--plot", default="accuracy.png")
    arguments = parser.parse_args()
    (table_of_workloads if arguments.what == "workloads" else plot_of_settings)(arguments)


if __name__ == "__main__":
    main()
