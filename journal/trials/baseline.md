# The baseline

The tag `baseline` is 5ef02bf, the first commit that took initial conditions to committed steps at the reference
accuracy, through the loss of a server. Later work is timed against it.

## Its figures

`bench/speed_table.py`, three runs with new seeds on a quiet 32-core AMD EPYC virtual machine, with eight one-thread
servers of 2M particles each. The runs alternated with those of 112c657.

| Measure | `baseline` | 112c657 |
|---|---|---|
| Committed steps an hour | 2,268, 2,530, 2,446 | 2,782, 2,620, 2,456 |
| Committed step over `evolve` | 1.73, 1.61, 1.62 | 1.46, 1.57, 1.53 |
| Bytes sent and written a particle-step | 9.5 and 14.5 | 9.7 and 14.1 |
| Peak memory, bytes a particle | 243 | 243 |

The gain is 7% at the median, and the ranges overlap. It is small because the baseline is no slow first draft: it already
has the FMM, the log of changes and pulled remote cells. The later work went mostly into faults, delay between labs and
large pools, which one machine does not show. [The record](../../bench/records/earlier/speed.md#one-machine) has the whole table.

## What to know when using it

- Its physics version is older, so its digests are checked against its own `evolve`.
- On a machine with five times more work than cores, its `make test` failed one query test, which depended on real time.
  The test was mended after the tag.
