# A base and a log of changes, against whole slices

A log of changes takes a third of the bytes of whole slices and doubles the steps an hour, and pays with slower loads.

## The problem

Every step must be on two machines. The design study measured that copying the state costs a test node more than
computing it: 0.45 s of its one core to send and receive 64 MB.

## On real machines

Both ways were built into the servers, and run on 64 one-core virtual machines with 2M particles each of `merger`.

| | Base and log | Whole slices |
|---|---|---|
| Committed step | 1.05 to 1.12 s | 2.20 s (7 steps) |
| Bytes sent a particle-step | 10.0 | 26.2 |
| Bytes written a particle-step, both copies | 14.3 | 43.6 |

Whole slices are `--whole-slices` in commit `ec2faf4`, and
were removed in `ea3c0bf`. A third way, in which the follower computes the step too, was not built: it would halve the
steps an hour to save 6 bytes a particle.

## One holder's costs

`store_bench` (`ninja -C build store_bench`) gives the same 144 steps to two stores on a real disk, one as changes and
one as packed slices. It is a merger of 2M particles in 8 slices, with real drifts and migration and made-up forces, 45
steps retained, and one thread of a shared 32-core AMD EPYC virtual machine. The figures are for one copy. The first of
each pair is from a fairly quiet machine, and the second from another seed at a load average near 90.

| | Base and log | Whole slices |
|---|---|---|
| Bytes to send a particle-step | 6.15 | 24.6 |
| Bytes written a particle-step, folds included | 6.64 | 24.6 |
| Most on disk | 1.24 GB | 2.30 GB |
| CPU a step: packing, for the owner only | none beyond the step itself | 35, 44 ms |
| CPU a step: writing | 4, 6 ms | 17, 31 ms |
| CPU a step: folding and deleting | 17, 24 ms | 1, 2 ms |
| Wall time of the write that a commit waits for | 10, 28 ms | 41, 146 ms |
| Loading a slice, mean wall time | 77, 163 ms | 9, 18 ms |
| Loading a slice, longest | 238, 818 ms | 18, 74 ms |
| Loading it from the step before, as queries do | 5, 9 ms | 9, 18 ms |

Both copies together write 13.3 bytes a particle-step as changes, against an aim of 16, and 49 as whole slices. With
only 8 slices few particles migrate; in a large pool each migrant adds a packed particle to its new slice's change.
The network is not in this table, and carries four times as much for whole slices.

## What it costs

A takeover loads a slice eight times more slowly, because it replays 24 changes on average. Folding more often would
shorten that and write more bytes. It would hardly change the CPU time, which was not obvious beforehand: every change is
replayed exactly once whatever the interval. Since these measurements the owner packs the new base from memory and nobody
replays: see [the cost of a committed step](cost-of-a-step.md).

The design study guessed 32 to 60 bytes for a whole particle. Packing gets 24.6, so the gap is smaller than was thought.
