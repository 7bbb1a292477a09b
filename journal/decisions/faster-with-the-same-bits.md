# Faster with the same bits

A step on one core became 8% cheaper with no change to any digest; most of what is left is arithmetic that the bits fix.

## Measuring on a busy machine

On a shared 32-core AMD EPYC virtual machine, one binary's step varied by a factor of two from minute to minute. So did a
loop that fits in the first-level cache, which points to other tenants on the same physical core. Timing old and new in
turn could not show 2%. Running both **at once, pinned to the same core**, gives them the same conditions, and `perf` then
compares each function to about a millisecond a step.

`evolve --threads 1` on `merger` with 2M particles, after over before, on three new seeds:

| Instruction set | Time of a step |
|---|---|
| AVX-512 | 0.91, 0.91, 0.92 |
| AVX2 | 0.91, 0.93, 0.93 |

## What worked

In milliseconds of a step of about 480, with AVX-512 unless it says otherwise.

| Change | Before | After |
|---|---|---|
| Pairs: test all four groups of a leaf for the spline before the first branch, and work out the separations twice | 151 | 136 |
| The same with AVX2, whose 16 registers could not hold the separations | 310 | 276 |
| Leaves: GCC had unrolled the loops over lanes and left them scalar | 27 | 14 |
| Splits: load before storing, and guess pivots from the counts | 29 | 23 |
| Kicks: fetch the next block's forces during the energy sums, 1 KB at a time | 7 | 3 |
| Drift with AVX2: convert between integers and doubles in vectors | 36 | 21 |

Writing replies about remote cells also takes half the time, which is 1% of a force pass on eight servers.

## What did not

- **Pairs with no branch at all:** one loop lists the particles that need the spline, one softens them, one adds up. It
  softens a third fewer, but took 274 ms against 213. The extra stores cost more than the mispredictions.
- Two sources at a time with AVX2, in place of four: 344 against 310.
- Fetching 8 KB at once between the stages of the kick only moved the wait into the fetch.
- GCC's `-fschedule-insns` gained 2% at first, and about nothing once the pairs and the splits were reordered by hand.
- Softened M2L in several passes, as the Newtonian one is: no change. The exact pair kernel in three loops: none with
  AVX-512, though a fifth with AVX2. It runs only below `--accuracy 3e-4`, and was left simple.

## Why not more

Pairs are a third of a step. A leaf meets 20 leaves, and each particle of those costs 13 multiplications or multiply-adds, or
22 inside the spline. In isolation the loop takes 2.2 ns a particle, where the multipliers alone need 1.9. Only another
criterion or another kernel would gain much, and those change the bits. In a pooled server no one function outside
gravity takes over 2%. It takes page faults only when it gains particles or writes a base.

## Dense inputs and many threads

The dense inputs shared a core with `merger`, each held at one moment by a tiny time step.

- `hotspot` has the same counts of interactions as `merger`, and takes **0.96 to 1.01** times as long at steps 0, 2, 5 and
  8. We put the 1.17 to 1.31 that were measured on separate cores down to the machine.
- `collapse` really is dearer just before its bounce: **1.34** at step 94, and 0.6 at step 96. At step 94 nearly every pair
  lies inside the spline, against under a third in `merger`, and near cells need the softened expansions.
- With many threads, 1.4 ms of a step goes to clearing the kicks' buffer on one of them, and about as much to other serial
  work. That explains only part of the miss on 8 threads. The machine was never quiet enough to measure the rest.
