"""Tells when a traced day's servers finished each phase of a step, what they did until then, and why some were last.

The top of the tree is the only thing for which all servers wait. So a round runs from the median server's receipt of
one top to that of the next, and holds the forces of one step and the drift and the tree of the following one.
"""

import bisect
import collections
import dataclasses
import json
import re
import statistics
from collections.abc import Iterator
from pathlib import Path

from day.critical_path import Job, Trace
from day.plan import Plan

PHASES = ("top received", "forces and kick", "drift", "migrants taken in", "tree published")
OWN_ID = re.compile(r" trace (\w{8}) job")
THREADS = dict(compute="the step", plan="the step", loop="the loop", network="sending and receiving",
               store="storing", metadata="storing")
FAULT_LINGERS_S = 10


class Usage:
    """One server's counters of usage.py, in seconds."""

    def __init__(self, path: Path, has_own_machine: bool) -> None:
        self._has_own_machine = has_own_machine
        self._times: list[float] = []
        self._samples: list[tuple[int, dict[str, int]]] = []
        counters: dict[str, int] = {}
        for line in path.read_text().splitlines() if path.exists() else []:
            at, pid, changed = json.loads(line)
            counters = counters | changed
            self._times.append(at)
            self._samples.append((pid, counters))

    def _at(self, moment: float) -> tuple[int, dict[str, float]] | None:
        index = bisect.bisect(self._times, moment)
        if not 0 < index < len(self._times):
            return None
        (pid, before), (_, after) = self._samples[index - 1:index + 1]
        share = (moment - self._times[index - 1]) / (self._times[index] - self._times[index - 1])
        return pid, {name: (before.get(name, 0) * (1 - share) + ms * share) / 1000 for name, ms in after.items()}

    def between(self, start: float, end: float) -> dict[str, float]:
        """What the machine's cores did. Empty if the server did not run throughout."""
        first, last = self._at(start), self._at(end)
        if not first or not last or first[0] != last[0]:
            return {}
        used = collections.defaultdict(float, {name: value - first[1].get(name, 0) for name, value in last[1].items()})
        seconds: dict[str, float] = collections.defaultdict(float)
        for name, purpose in THREADS.items():
            seconds[purpose] += used[name]
        seconds["queries and background work"] = used["all"] - sum(seconds.values())
        if not self._has_own_machine:
            return seconds | {"idle or stopped": max(0, end - start - used["all"])}
        busy = sum(used[f"machine {kind}"] for kind in ("user", "nice", "system", "irq", "softirq"))
        return seconds | {"outside the process": busy - used["all"], "taken by the host": used["machine steal"],
                          "idle, with the disk busy": used["machine iowait"], "idle or stopped": used["machine idle"]}


@dataclasses.dataclass
class Turn:
    """One server's jobs in one round."""
    index: int
    jobs: list[Job]

    def end_of(self, phase: str) -> float:
        if phase == "top received":
            return self.jobs[0].start
        last = dict(zip(PHASES[1:], ("kick", "drift", "migrate", "tree")))[phase]
        return max(job.end for job in self.jobs if job.phase == last and job.awaited != "summaries")

    def states(self, start: float, end: float) -> dict[str, float]:
        """What the step's own work did or waited for."""
        seconds: dict[str, float] = collections.defaultdict(float)
        at = start

        def spend(state: str, until: float) -> None:
            nonlocal at
            until = min(max(until, at), end)
            seconds[state] += until - at
            at = until

        for job in self.jobs:
            awaited = "the top" if job is self.jobs[0] else job.awaited or "the plan"
            spend(f"waiting for {'a slice' if awaited.startswith('slice') else awaited}", job.start)
            spend(f"at work: {job.phase}", job.end)
        spend("finished, and waiting for the last", end)
        return seconds


@dataclasses.dataclass
class Round:
    step: int
    start: float
    end: float
    turns: list[Turn]

    def ends_of(self, phase: str) -> tuple[float, float, float]:
        """When half, nine tenths and all of the servers had finished that phase."""
        ends = sorted(turn.end_of(phase) - self.start for turn in self.turns)
        return ends[len(ends) // 2], ends[len(ends) * 9 // 10], ends[-1]


class Timeline:
    def __init__(self, folder: Path, trace: Trace, plan: Plan, start: float) -> None:
        self._plan = plan
        self._start = start
        self._usage: dict[int, Usage] = {}
        self._index_of: dict[str, int] = {}
        hosts = {server.address.rpartition(":")[0] for server in plan.machines}
        for path in folder.rglob("server-*.log"):
            index = int(path.stem.split("-")[1])
            self._usage[index] = Usage(path.with_suffix(".usage"), has_own_machine=len(hosts) == len(plan.machines))
            self._index_of |= dict.fromkeys(set(OWN_ID.findall(path.read_text(errors="replace"))), index)
        self.rounds = [each for each in self._whole_rounds(trace)
                       if start <= each.start and each.end <= start + plan.seconds]

    def _whole_rounds(self, trace: Trace) -> Iterator[Round]:
        """Those in which no server began a step again, as all do in a new epoch."""
        turns: dict[int, list[Turn]] = collections.defaultdict(list)
        current: dict[str, Turn] = {}
        for job in trace.jobs:
            if job.takes_top():
                current[job.server] = Turn(self._index_of[job.server], [])
                turns[job.step].append(current[job.server])
            if job.server in current:
                current[job.server].jobs.append(job)
        for step, all_turns in sorted(turns.items()):
            whole = [turn for turn in all_turns
                     if {"kick", "drift", "migrate", "tree"} <= {job.phase for job in turn.jobs}]
            is_repeated = any(job.phase == "load" for turn in all_turns for job in turn.jobs)
            if whole and step + 1 in turns and not is_repeated:
                start, end = (statistics.median(turn.jobs[0].start for turn in turns[each])
                              for each in (step, step + 1))
                yield Round(step, start, end, whole)

    def _has_fault(self, turn: Turn) -> bool:
        at_s = turn.jobs[-1].end - self._start
        return any(fault.server == turn.index and fault.start_s <= at_s < fault.end_s + FAULT_LINGERS_S
                   for fault in self._plan.faults)

    def _costs(self, turn: Turn, start: float, end: float) -> dict[str, float]:
        """Divides that time into the step's CPU time at the server's speed, the rest of its jobs, and waits."""
        at_work = sum(time_s for state, time_s in turn.states(start, end).items() if state.startswith("at work"))
        used = self._usage[turn.index].between(start, end)
        computing = min(at_work, used.get("the step", 0) / self._plan.machines[turn.index].speed)
        stolen = min(at_work - computing, used.get("taken by the host", 0))
        return dict(computing=computing, stolen=stolen, displaced=at_work - computing - stolen,
                    waiting=end - start - at_work)

    def why_last(self, phase: str) -> Iterator[tuple[str, float, Turn]]:
        """For each round, the largest cause of the last server's lateness, and its seconds behind the nine tenths."""
        costs = {(each.step, turn.index): self._costs(turn, each.start, turn.end_of(phase))
                 for each in self.rounds for turn in each.turns}
        for each in self.rounds:
            last = max(each.turns, key=lambda turn: turn.end_of(phase))
            own = costs[each.step, last.index]
            excess = {kind: own[kind] - statistics.median(costs[each.step, turn.index][kind] for turn in each.turns)
                      for kind in own}
            usual_s = statistics.median(cost["computing"] for (_, index), cost in costs.items() if index == last.index)
            causes = {"more computing than it usually has": own["computing"] - usual_s,
                      "a share that is always too large": excess["computing"] - (own["computing"] - usual_s),
                      "the host took its core": excess["stolen"],
                      "other work took its core": excess["displaced"],
                      "waiting for others": excess["waiting"]}
            _, most_s, all_s = each.ends_of(phase)
            largest = max(causes, key=lambda cause: causes[cause])
            yield "a fault" if self._has_fault(last) else largest, all_s - most_s, last

    def _shares(self, parts: Iterator[dict[str, float]]) -> str:
        total: collections.Counter[str] = collections.Counter()
        for each in parts:
            total.update(each)
        whole = sum(total.values())
        return ", ".join(f"{name} {100 * part / whole:.0f}%" for name, part in total.most_common() if whole)

    def describe(self) -> str:
        if not self.rounds:
            return "No whole round was traced."
        lines = [f"The mean of {len(self.rounds)} rounds without a new epoch, in seconds from the top of the tree:",
                 f"  {'':20} half   90%  last"]
        for phase in PHASES:
            means = map(statistics.mean, zip(*(each.ends_of(phase) for each in self.rounds)))
            lines.append(f"  {phase:20}" + " ".join(f"{mean:5.2f}" for mean in means))
        lines.append(f"  {'the next top':20}{statistics.mean(each.end - each.start for each in self.rounds):5.2f}")
        spans = [(turn, each.start, until) for each in self.rounds
                 for until in [each.start + each.ends_of(PHASES[-1])[1]] for turn in each.turns]
        lines += ["Until 90% had published their trees:",
                  f"  The step: {self._shares(turn.states(start, end) for turn, start, end in spans)}"]
        for speed in sorted({server.speed for server in self._plan.servers}, reverse=True):
            used = (self._usage[turn.index].between(start, end) for turn, start, end in spans
                    if self._plan.machines[turn.index].speed == speed)
            lines.append(f"  The cores of speed {speed:g}: {self._shares(used) or 'they had no part in the step'}")
        for phase in (PHASES[1], PHASES[-1]):
            lasts = list(self.why_last(phase))
            lines.append(f"Why the last of '{phase}' was last, with the rounds and their mean seconds behind the 90%:")
            for cause, count in collections.Counter(cause for cause, _, _ in lasts).most_common():
                mean_s = statistics.mean(tail_s for why, tail_s, _ in lasts if why == cause)
                lines.append(f"  {count:4} {mean_s:5.2f} {cause}")
            often = collections.Counter(turn.index for _, _, turn in lasts).most_common(5)
            lines.append("  Most often: " + ", ".join(
                f"server {index} of speed {self._plan.machines[index].speed:g} ({count})" for index, count in often))
        return "\n".join(lines)
