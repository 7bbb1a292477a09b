#!/usr/bin/python3
"""Models how many of the working day's queries fail because both holders of a slice are away, under rules of repair.

It draws the faults of many days as the benchmark does. The constants are from journal/decisions/why-queries-wait.md.
"""

import itertools
import math
import random

from day.plan import Fault, draw_faults

DAYS = 4000
DAY_S = 600
FAULT_EVERY_S = 35
QUERIES = 9800
PATIENCE_S = 30
PARTNERS = 16  # With which a server shares the slices of a step.
NEEDING_A_PAIR_PER_S = 2.4  # The queries that need a slice of one pair of partners.
KEPT_SHARE = 0.2
LONGEST_VISIT_S = 480

# When the copying of kept steps and of visited steps begins and ends, in seconds after a server has gone.
Span = tuple[float, float]
RULES: dict[str, tuple[Span, Span]] = {
    "visited steps after 180 s": ((20, 30), (180, 330)),
    "after 20 s, at a quarter of the rate": ((20, 30), (30, 180)),
    "after 20 s, at the full rate": ((20, 30), (30, 68)),
    "at once, at the full rate": ((3, 13), (13, 51)),
}


def copied(span: Span, after_s: float) -> float:
    return min(max((after_s - span[0]) / (span[1] - span[0]), 0), 1)


def lost_queries(first: Fault, second: Fault, kept: Span, visited: Span) -> float:
    """If those two servers are partners. Steps that came after the first fault do not need its server."""
    head_start_s = second.start_s - first.start_s
    lost = 0.0
    for second_of_overlap in range(math.floor(min(first.end_s, second.end_s) - PATIENCE_S - second.start_s)):
        on_older_steps = max(0, 1 - (head_start_s + second_of_overlap) / LONGEST_VISIT_S) ** 2
        lost += KEPT_SHARE * (1 - copied(kept, head_start_s))
        lost += (1 - KEPT_SHARE) * on_older_steps * (1 - copied(visited, head_start_s))
    return NEEDING_A_PAIR_PER_S * lost


def main() -> None:
    for servers in (80, 600):
        days = [[fault for fault in draw_faults(servers, DAY_S, FAULT_EVERY_S, random.Random(seed))
                 if not fault.kind.startswith("slow")] for seed in range(DAYS)]
        for name, (kept, visited) in RULES.items():
            lost = sum(lost_queries(first, second, kept, visited)
                       for day in days for first, second in itertools.combinations(day, 2))
            copies = sum(copied(visited, fault.end_s - fault.start_s) for day in days for fault in day)
            share = lost * PARTNERS / (servers - 1) / DAYS / QUERIES
            print(f"{servers} servers, {name}: {share:.3%} unanswered,",
                  f"and the visited steps of {copies / DAYS:.1f} servers copied a day")


if __name__ == "__main__":
    main()
