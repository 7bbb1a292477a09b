"""Checks the records of a day, and prints its figures.

A summary comes last. Its last line is `steps_per_hour N`, unless a check failed.
"""

import collections
import itertools
import json
import statistics
import subprocess
import threading

from day import critical_path, network, parts, waits
from day.growth import GrowthReport
from day.logs import ServerLogs
from day.plan import Plan
from day.timeline import Timeline
from researchers import percentile, print_summary

LONGEST_GAPS_SHOWN = 4
NEWEST_FAULTS_SHOWN = 2  # Of those that overlap a gap.
LONGEST_PHASES_SHOWN = 9


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def evolved_digests(program, plan, last_step, seconds):
    """The digests of as many steps as `evolve` computes in that time."""
    command = [program, "evolve", "--ic", plan.model, "--steps", str(last_step), "--out", "/dev/null", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        timer = threading.Timer(seconds, process.kill)
        timer.start()
        lines = [json.loads(line) for line in process.stdout if line.endswith("\n")]
        timer.cancel()
    return {line["step"]: line["digest"] for line in lines}


class Report:
    """`folder` holds the client's logs, and those of any servers, at any depth."""

    def __init__(self, folder):
        results = list(folder.rglob("result.json"))
        if len(results) != 1:
            raise SystemExit(f"{folder} should hold the logs of exactly one finished day, but holds {len(results)}")
        self._result = json.loads(results[0].read_text())
        self._plan = Plan.read(results[0].parent)
        self._commits = sorted(read_lines(results[0].with_name("commits.jsonl")), key=lambda commit: commit["step"])
        self._events = [event for path in folder.rglob("*.events") for event in read_lines(path)]
        self._folder = folder
        self._logs = ServerLogs(folder)
        self._failures = []
        self._summary = []

    def print(self, references=(), evolve_program=None, evolve_seconds=0, notes=()):
        """Returns whether every check passed."""
        if "queries" in self._result:
            print_summary(self._result["queries"])
            self._print_lag()
        self._logs.print(self._plan, self._commits, self._result["start"])
        waits.print_causes(self._folder, self._plan, self._result["start"], self._logs.openings)
        if self._plan.is_long:
            print(GrowthReport(self._folder, self._result["start"], self._plan.seconds).describe(self._commits))

        self._sum_up_plan()
        self._summary += notes
        self._sum_up_surprises()
        self._check_commits()
        for path in references:
            self._check_digests({commit["step"]: commit["digest"] for commit in read_lines(path)}, path)
        if evolve_program and evolve_seconds:
            last_step = self._commits[-1]["step"]
            self._check_digests(evolved_digests(evolve_program, self._plan, last_step, evolve_seconds), "`evolve`")
        elif not references:
            self._summary.append("The digests were NOT CHECKED.")
        self._check_answers()
        self._sum_up_queries()
        self._sum_up_costs()
        steps = self._sum_up_pace()
        self._summary += [f"FAILED: {failure}" for failure in self._failures]
        if not self._failures:
            self._summary.append(f"steps_per_hour {3600 * steps / self._plan.seconds:.0f}")
        print("", "== summary", *self._summary, sep="\n")
        return not self._failures

    def _sum_up_plan(self):
        plan = self._plan
        sites = len({server.site for server in plan.servers})
        ingredients = [f"{len(plan.servers)} servers of {plan.particles} particles and {plan.threads} threads",
                       f"{len(plan.first_of_each_lab())} labs", f"{sites} sites" if plan.links else "no delays",
                       f"mean speed {plan.mean_speed:.3f}", plan.servers[0].wander and "wandering",
                       f"{len(plan.faults)} faults",
                       plan.guests and f"{sum(len(guest.visits) for guest in plan.guests)} visits of guests",
                       f"{plan.researchers} researchers at load {plan.load:g}", plan.is_busy and "busy"]
        self._summary.append(f"Seed {plan.seed}: {plan.seconds:g} s, {', '.join(filter(None, ingredients))}.")
        for path in self._folder.rglob("network.json"):
            self._summary.append(network.describe(json.loads(path.read_text())))

    def _print_lag(self):
        """An answer about `latest` lags by the time for which the next step had been committed when it was asked."""
        committed_at = {commit["step"]: commit["at"] for commit in self._commits}
        lags_s = sorted(max(0, asked_at - committed_at.get(step + 1, asked_at))
                        for asked_at, step in self._result["queries"].get("latest_answers", []))
        if lags_s:
            print(f"In {len(lags_s)} answers `latest` lagged by {percentile(lags_s, 50):.1f} s at the median, and by "
                  f"{lags_s[-1]:.1f} s at most.")
            print(f"latest_lag_p99_s {percentile(lags_s, 99):.1f}")

    def _sum_up_queries(self):
        kinds = self._result.get("queries", {}).get("kinds", {})
        for kind in ("small", "wide", "all"):
            if row := kinds.get(kind):
                times_ms = (row[f"p{percent}_ms"] for percent in (50, 90, 99))
                times = " ".join("never" if ms is None else str(ms) for ms in times_ms)
                self._summary.append(f"{kind}_queries_p50_p90_p99_ms {times} "
                                     f"({row['unanswered']} of {row['sent']} unanswered)")

    def _sum_up_costs(self):
        """A commit counts what the servers wrote and sent while they worked on its step, for queries and repair too."""
        costs = [commit["costs"] for commit in self._commits
                 if "costs" in commit and 0 < commit["at"] - self._result["start"] <= self._plan.seconds]
        if not costs:
            return
        totals = {kind: sum(each["bytes"].get(kind, 0) for each in costs) for kind in ("written", "sent")}
        for kind, total in totals.items():
            self._summary.append(f"bytes_{kind}_per_particle_step {total / len(costs) / self._plan.n:.1f}")
        if totals["sent"]:
            busiest = sum(each["busiest_bytes"] for each in costs)
            print(f"busiest_bytes_over_mean {busiest * len(self._plan.servers) / totals['sent']:.2f}")
        phases = collections.Counter()
        for each in costs:
            phases.update(each["seconds"])
        longest = (f"{phase} {sum_s / len(costs):.2f}" for phase, sum_s in phases.most_common(LONGEST_PHASES_SHOWN))
        self._summary.append(f"The mean server's seconds a step: {', '.join(longest)}")

    def _sum_up_surprises(self):
        if self._result["client_late_s"] > 2:
            self._summary.append(f"WARNING: the researchers began {self._result['client_late_s']} s late.")
        exits = [event for event in self._events if event["event"] == "unplanned exit"]
        if exits:
            names = ", ".join(sorted({event["server"] for event in exits}))
            self._summary.append(f"WARNING: servers ended by themselves {len(exits)} times: {names}")

    def _check_commits(self):
        commits = self._commits
        wrong = [commit["step"] for commit in commits
                 if commit["n"] != self._plan.n or commit["identity"] != commits[0]["identity"]]
        if wrong:
            self._failures.append(f"N or the identity sum is wrong in steps {wrong[:10]}")
        if self._result["disagreements"]:
            self._failures.append(f"Servers gave different digests for steps {self._result['disagreements'][:10]}")
        self._summary.append(f"N and the identity sum are right in {len(commits) - len(wrong)} of "
                             f"{commits[-1]['step'] + 1} commits.")

    def _check_digests(self, reference, source):
        common = [commit for commit in self._commits if commit["step"] in reference]
        wrong = [commit["step"] for commit in common if commit["digest"] != reference[commit["step"]]]
        if wrong:
            self._failures.append(f"The digests differ from those of {source}, first in step {wrong[0]}")
        elif common:
            self._summary.append(f"The digests of {len(common)} steps equal those of {source}.")
        else:
            self._summary.append(f"The digests were NOT CHECKED, since {source} gave none of the day's steps.")

    def _check_answers(self):
        result = self._result
        if result.get("answers_wrong"):
            self._failures.append(f"{result['answers_wrong']} of {result['answers_checked']} answers are wrong")
        elif "answers_checked" in result:
            self._summary.append(f"{result['answers_checked']} answers agree with exports of their steps.")
        elif "queries" in result:
            self._summary.append(f"The answers were NOT CHECKED. {result.get('answers_not_checked', '')[-200:]}")

    def _sum_up_pace(self):
        """Returns how many steps were committed within the day."""
        plan = self._plan
        times = [(commit["at"] - self._result["start"], commit["step"]) for commit in self._commits]
        first = max((step for at_s, step in times if at_s <= 0), default=0)
        last = max((step for at_s, step in times if at_s <= plan.seconds), default=0)
        moments = [0, *sorted(at_s for at_s, _ in times if 0 < at_s <= plan.seconds), plan.seconds]
        gaps = sorted(((end - begin, begin) for begin, end in itertools.pairwise(moments)), reverse=True)
        for length_s, begin_s in gaps[:LONGEST_GAPS_SHOWN]:
            faults = [fault for fault in plan.faults if fault.start_s < begin_s + length_s and begin_s < fault.end_s]
            print(f"Gap of {length_s:.1f} s from {begin_s:.0f} s", *faults[-NEWEST_FAULTS_SHOWN:], sep="; ")
        self._summary.append(f"longest_gap_s {gaps[0][0]:.2f}")
        if last == first:
            self._summary.append("No step was committed.")
            return 0

        mean_s = plan.seconds / (last - first)
        self._summary.append(f"Steps {first + 1} to {last}: mean {mean_s:.3f} s, "
                             f"median {gaps[len(gaps) // 2][0]:.3f} s.")
        self._sum_up_ratio(last - first)
        if plan.is_traced:
            trace = critical_path.read(self._folder)
            print(Timeline(self._folder, trace, plan, self._result["start"]).describe())
            chain = trace.chain(self._result["start"] + plan.seconds)
            self._summary.append(critical_path.describe(chain, self._result["start"], last - first))
        return last - first

    def _sum_up_ratio(self, steps):
        timings = [event for event in self._events if event["event"] == "bare step"]
        if not timings:
            print("The bare step is in the servers' logs. Run `report` on all the logs to compare with the ideal step.")
            return
        times_s = [timing["seconds"] for timing in timings]
        bare_s = statistics.harmonic_mean(times_s)
        ideal_s = bare_s / self._plan.mean_speed
        source = "the program under test" if any(each["is_by_own_program"] for each in timings) else "--bare-program"
        self._summary.append(f"Bare step {bare_s:.3f} s ({min(times_s):.3f} to {max(times_s):.3f}) by {source}, "
                             f"ideal step {ideal_s:.3f} s.")
        division = parts.divide(self._commits, self._result["start"], self._plan.seconds, ideal_s, self._logs.openings)
        self._summary.append(parts.describe(division, steps, ideal_s))
        self._summary.append(parts.account(division, steps))
        self._summary.append(f"step_over_ideal {self._plan.seconds / steps / ideal_s:.2f}")
