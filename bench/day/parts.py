"""Divides the time of a day into named parts that add up to the whole.

Every step is charged what the mean calm step took. A step that is not calm has one cause, which is charged the
difference. Time that lies in no step's interval has parts of its own.

    ideal, mean_server, slowest_server, hops    The mean calm step: the ideal step, the mean server's busy time beyond
                                                that, the slowest server's beyond that, and the rest.
    large_moves              Steps in which 5% of all particles migrate on top of the usual ones.
    first_steps              An epoch's first three steps, which include loading slices.
    no_forecast              Steps whose waits show that they had no forecast of migrants.
    indexing                 Steps that write three times the usual bytes, as indexing and compaction do.
    between_epochs           Noticing a fault, the work that was lost, and the election.
    epochs_without_a_step    From the first to the last opening of an epoch within one gap between commits.
    commit_delay             How much further the commits fell behind the steps.
    edges                    The unfinished last gap, less the part of the first gap that lay before the day.
"""

import dataclasses
import itertools
import statistics
from collections.abc import Callable, Iterable, Sequence
from typing import Any

# A commit as `history` gives it, with `at`, the Unix time at which a client saw it.
Commit = dict[str, Any]

CALM_PARTS = ("ideal", "mean_server", "slowest_server", "hops")
CAUSES = ("large_moves", "first_steps", "no_forecast", "indexing")
OUTSIDE_PARTS = ("between_epochs", "epochs_without_a_step", "commit_delay", "edges")
FAULT_PARTS = ("first_steps", "no_forecast", "between_epochs", "epochs_without_a_step")
WAITS = ("wait_migrants", "wait_top", "wait_remote_mass", "wait_plan")

FIRST_STEPS = 3
# In a large move, this share of all particles migrates on top of the usual ones.
LARGE_MOVE = 0.05
# Without a forecast, servers wait for an empty round and hardly for migrants: under this share of the two waits.
NO_FORECAST_WAIT = 0.05
# Steps with indexing or compaction write over this many times the usual bytes.
HEAVY_WRITING = 3


@dataclasses.dataclass
class Division:
    seconds: dict[str, float]  # Of each part, in the whole day.
    steps: dict[str, int]  # How many were calm, and how many had each cause.
    calm_waits: dict[str, float]  # The mean server's seconds in a calm step.


def _lower_quartile(values: Iterable[float]) -> float:
    ordered = sorted(values)
    return ordered[len(ordered) // 4] if ordered else 0


def _written(commit: Commit) -> float:
    return commit["costs"]["bytes"].get("written", 0)


def _causes(commits: Sequence[Commit], first_steps: set[int]) -> dict[int, str]:
    """The first cause that fits each step with costs, or "calm"."""
    costed = [commit for commit in commits if "costs" in commit]
    usual_migrants = _lower_quartile(commit["costs"]["migrants"] for commit in costed)
    usual_written = _lower_quartile(map(_written, costed))

    def cause(commit: Commit) -> str:
        waits = [commit["costs"]["seconds"].get(phase, 0) for phase in ("wait_migrants", "wait_top")]
        if commit["costs"]["migrants"] > usual_migrants + LARGE_MOVE * commit["n"]:
            return "large_moves"
        if commit["step"] in first_steps:
            return "first_steps"
        if waits[0] < NO_FORECAST_WAIT * sum(waits):
            return "no_forecast"
        return "indexing" if _written(commit) > HEAVY_WRITING * usual_written > 0 else "calm"

    return {commit["step"]: cause(commit) for commit in costed}


def _calm_step(calm: Sequence[Commit], ideal_s: float) -> dict[str, float]:
    def mean(value: Callable[[Commit], float]) -> float:
        return statistics.mean(map(value, calm)) if calm else ideal_s

    levels = (0, ideal_s, mean(lambda commit: commit["costs"]["mean_busy_s"]),
              mean(lambda commit: commit["costs"]["slowest_busy_s"]), mean(lambda commit: commit["interval_s"]))
    return {part: upper - lower for part, (lower, upper) in zip(CALM_PARTS, itertools.pairwise(levels))}


def divide(commits: Sequence[Commit], start: float, seconds: float, ideal_s: float,
           openings: Sequence[float] = ()) -> Division:
    """`commits` are in order, and begin before `start`. `openings` are the times at which epochs opened, if known."""
    first_steps = {commit["step"] + later for before, commit in itertools.pairwise(commits)
                   if commit["epoch"] != before["epoch"] for later in range(FIRST_STEPS)}
    causes = _causes(commits, first_steps)
    pairs = [pair for pair in itertools.pairwise(commits) if 0 < pair[1]["at"] - start <= seconds]
    costed = [commit for _, commit in pairs if commit["step"] in causes]
    calm = [commit for commit in costed if causes[commit["step"]] == "calm"] or costed
    calm_step = _calm_step(calm, ideal_s)
    calm_s = sum(calm_step.values())

    parts = dict.fromkeys(CALM_PARTS + CAUSES + OUTSIDE_PARTS, 0.0)
    parts |= {part: len(pairs) * part_s for part, part_s in calm_step.items()}
    steps = dict.fromkeys(("calm", *CAUSES), 0)
    for before, commit in pairs:
        outside_s = commit["at"] - before["at"] - calm_s
        if cause := causes.get(commit["step"]):
            steps[cause] += 1
            excess_s = commit["interval_s"] - calm_s  # Over the calm steps, these add up to nothing.
            outside_s -= excess_s
            if cause != "calm":
                parts[cause] += excess_s
        if commit["step"] not in first_steps:
            parts["commit_delay"] += outside_s
        else:
            opened = [at for at in openings if before["at"] < at <= commit["at"]]
            in_vain_s = max(opened) - min(opened) if opened else 0
            parts["epochs_without_a_step"] += in_vain_s
            parts["between_epochs"] += outside_s - in_vain_s
    parts["edges"] = seconds - sum(commit["at"] - before["at"] for before, commit in pairs)
    waits = {wait: sum(each["costs"]["seconds"].get(wait, 0) for each in calm) / max(len(calm), 1) for wait in WAITS}
    return Division(parts, steps, waits)


def account(division: Division, step_count: int) -> str:
    """The mean step as the mean server spends it, in seconds that add up to it."""
    def mean_s(*parts: str) -> float:
        return sum(division.seconds[part] for part in parts) / step_count

    seconds = {"computing": mean_s("ideal", "mean_server")} | division.calm_waits
    seconds |= dict(large_moves=mean_s("large_moves"), faults=mean_s(*FAULT_PARTS))
    seconds["the rest"] = mean_s(*division.seconds) - sum(seconds.values())
    return "The mean server's step, in seconds: " + ", ".join(f"{name} {each:.2f}" for name, each in seconds.items())


def describe(division: Division, step_count: int, ideal_s: float) -> str:
    """The parts of the mean step, as multiples of the ideal step."""
    def sizes(parts: Sequence[str]) -> str:
        return ", ".join(f"{part} {division.seconds[part] / step_count / ideal_s:.2f}"
                         + (f" ({division.steps[part]} steps)" if part in CAUSES else "") for part in parts)

    return (f"Parts over the ideal step, as in the {division.steps['calm']} calm steps: {sizes(CALM_PARTS)}\n"
            f"  more in other steps: {sizes(CAUSES)}\n"
            f"  in no step: {sizes(OUTSIDE_PARTS)}")
