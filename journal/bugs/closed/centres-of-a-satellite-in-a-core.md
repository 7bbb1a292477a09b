# `centres` was wrong while a dense satellite crossed its host's core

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

**The causes.** A galaxy counted as listed if any centre lay within its core, even that of a satellite which was only passing.
And a nucleus was unbound only if another peak was near, but a host with a flat core has no peak of its own.

**The fix.** Another galaxy's centre stands for a galaxy only if the two move together. A nucleus is also unbound if it moves through what lies next to it, which the sums for its velocity show already.
Unbinding every nucleus would have added a round of scans to every answer.

| 24 fresh pairs, at speeds of 0.6 and 1.1 | Before | After |
|---|---|---|
| With numbers, the host is omitted | 5 | 0 |
| Without, the 19 satellites that are listed are off by | 0.02 to 0.43 | At most 0.03 |

In the other five pairs without numbers, the satellite is too faint to be a peak, and the one centre has the host's velocity. In one of them that centre lies at the satellite, 0.2 from where `groups` puts the host, whose core has the radius 1.

**The tests.** `tests/cluster/test_satellites_that_cross_a_core.py` has one for each fault.
