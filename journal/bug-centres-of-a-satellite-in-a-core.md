# `centres` is wrong while a dense satellite crosses its host's core (open)

**Found by.** An independent tester (a model), in a run in which two satellites sank into a Plummer sphere.

**How it shows.** The host is a Plummer sphere with the mass 1, the scale 1, and 5,000 or 12,000 particles. The satellite has
300 or 700 particles, a mass from 0.005 to 0.02, and a scale of 0.08 or 0.12. It lies 0.3 to 0.65 from the host's centre, and moves at 1.1.
We drew 44 such pairs, and asked for step 0 of each with and without galaxy numbers.

| IDs | What `centres` gave | Draws | Promise |
|---|---|---|---|
| With galaxy numbers | Only the satellite, although `count` was 4 | 9 | P157 and P285: it omits no galaxy |
| Without | A speed from 0.32 to 0.85 for the satellite | 16 | P286: all queries define a velocity alike |

In all of these draws, `groups` listed both systems and gave the satellite a speed within 0.01 of 1.1. A control at a distance of 2.5 had neither fault.
Python's `frame` takes its velocity from `centres`. The manual says that such a velocity includes "some" of the other system's particles, but here they can be over half of the mass.

**The cause** is not proven. Without numbers, `centres` listed only one peak in every draw.

**What was tried.** No fix yet. Use `groups`, or select one galaxy.

**The tests.** `tests/known_issues/test_satellites_in_a_core.py` has one for each fault.
