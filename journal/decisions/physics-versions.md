# Physics versions

Version 5 meets every limit of the reference accuracy with a margin of a tenth, for 0.4% more CPU on the merger. Runs of
version 4 keep their bits.

## The problem

An independent review evolved the cold sphere of two million particles to step 90, and found a median force error of
1.03e-3, against the limit of 1e-3. We had checked steps 0 and 60 only. A scan of the steps showed that the median rises from
0.80e-3 at the start to about 1.0e-3 from step 84 to step 93, and that this happens at every size from 200,000 to 8 million
particles. With 50,000 particles, the 99th percentile of the worst part was 1.16 times its limit.

We guessed that the edge of the spline was to blame, since the sphere shrinks towards the softening length. That was wrong: giving
sources near or within the spline four times their weight changed the median at step 90 from 1.011e-3 to 1.009e-3. What helps is a
smaller tolerance where a lane's own field matters, and for sources with a large octupole. Both fit the clumps that grow in a cold collapse.

## The options

The error is the worst over seven hard steps of collapses, as a share of its limit, against the same program at an accuracy of 3e-5.
CPU is the tree and the forces of a merger of 16 million on one core, the median of six passes. Bytes and peers are the means of 80 servers
with a merger of 32 million, from `force_bench`. The goal was an error of at most 0.9.

| Option | Error | CPU | Remote cells, kB | Peers |
|---|---|---|---|---|
| Version 4 | 1.04 | 3.08 s | 1,610 | 34.4 |
| 0.8 of the tolerance everywhere | 0.89 | not timed; +3.9% by interaction counts | 1,661 | 35.9 |
| 0.75 of the tolerance everywhere | 0.85 | +4.7% | 1,677 | 36.2 |
| 0.45 above the buckets, 0.6 in large packets, 0.85 at the leaves | 0.87 | +3.4% | 1,679 | 42.2 |
| The review's factors: 0.45, 0.6, and at the leaves 0.75 rising to 3 where the field is smooth | 0.89 | +0.6% | 1,700 | 42.0 |
| 1.2 times the tolerance, graininess 25 and octupole share 0.25 everywhere, with two smaller changes | 0.89 | not timed; -0.3% by counts | 1,627 | 42.7 |
| **Version 5** | see below | +0.4% | 1,639 | 37.8 |

Tolerance at the leaves is dear: a quarter less costs 4.8% and lowers the median by about 12%. The octupole's share in M2L is
nearly free, at 0.08% for 2%, and so is the top of the tree. But a finer tolerance at the top opens the cells of more servers. So
version 5 has two sets of criteria. Inside the buckets the tolerance is 1.29 times the old one, with four times the graininess and 0.4 of the
octupole's share. Above them only the tolerance changes, to 0.65 of the old. Leaving the top wholly alone kept the peers at 34.4, but the
collapse of 8 million then stayed at 0.92 or more. Leaves open a source at a ratio of 1.2 and not 1.5, which cuts the 99th percentile for nothing.

With 600 servers of 60,000 particles, the mean number of peers rose from 69 to 76, and the remote cells by 2%. We did not measure
steps an hour in a pool.

## Seeds that had no part in the fit

Each figure is the worst over the steps, as a share of its limit, for all particles of the input. Version 4 is in brackets.

| Input | Particles | Steps checked | Median | 99% | Worst part, 99% |
|---|---|---|---|---|---|
| Collapse | 5e4 | 51 | 0.41 (0.53) | 0.41 (0.49) | 0.63 (1.16) |
| Collapse, three seeds | 2e5 | 183 | 0.74 (0.97) | 0.79 (0.90) | 0.52 (0.91) |
| Collapse | 5e5 | 41 | 0.79 (1.01) | 0.73 (0.88) | 0.60 (0.83) |
| Collapse | 1e6 | 26 | 0.80 (1.01) | 0.74 (0.85) | 0.46 (0.52) |
| Collapse, three seeds | 2e6 | 64 | 0.87 (1.01) | 0.75 (0.87) | 0.48 (0.69) |
| Collapse | 6e6 | 15 | 0.85 (0.97) | 0.74 (0.80) | 0.46 (0.63) |
| Collapse, with a coarse time step | 32e6 | 2 | 0.78 (0.85) | 0.61 (0.67) | 0.44 (0.58) |
| Merger | 2e4 to 16e6 | 20 | 0.60 (0.74) | 0.53 (0.68) | 0.54 (0.59) |
| Hotspot | 2e5, 2e6 | 11 | 0.61 (0.77) | 0.67 (0.73) | 0.51 (0.57) |
| Plummer | 2e5, 2e6 | 10 | 0.50 (0.57) | 0.43 (0.45) | 0.42 (0.43) |

The 99.9th percentile never passed 0.36 of its limit, nor a part's median 0.57. Against direct summation, the review's case now has a
median of 8.4e-4.

## What failed

The unit test of heaps of coincident particles failed with these constants: one member in 600 trials was off by 2.4%, against a limit of 2%.
It was no accident of one seed. In 4,800 trials the tenth worst error had risen from 0.38% to 0.85%, presumably because a heap's leaf has no
field of its own and so got the whole of the larger tolerance. Very small runs now get 0.15 of the tolerance and not 0.3, and the worst of those trials is 0.3%.

Our first test of old runs had 400 particles, and proved almost nothing. With so few, the two versions gave the same bits in most steps.

## Keeping the old bits

The constants that differ are a table by version, and a run's physics names its row. An export always stored its version, but no program
read it, so an old export would silently have gone on with new forces. Now a run, a branch or an export inherits the version as it inherits
every other part of the physics, and `--physics-version` overrides that.

A server used to report one known answer, so programs with different physics could never work together, and a pool had to finish
its run before an upgrade. Now it reports one for each version. That keeps the check for bad compilers, and lets a pool be upgraded in turn under a run.
