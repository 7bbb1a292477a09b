# A base and a log of changes, against whole slices: one holder's costs

A log of changes takes a quarter of the bytes and under half the CPU of whole slices, and pays with slower loads.

## The problem

Every step must be on two machines. The design study measured that copying the state costs a test node more than
computing it: 0.45 s of its one core to send and receive 64 MB.

## Measured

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
replayed exactly once whatever the interval. An owner could skip its half of that by packing the slice that it has in
memory, for about 2% of a one-second step. That is not built, and would give up the check that the log really rebuilds.

The design study guessed 32 to 60 bytes for a whole particle. Packing gets 24.6, so the gap is smaller than was thought.
