# How much margin the forces have

**The problem.** A faster walk must spend margin, and the accuracy has twice been missed by constants that were fitted to a few inputs. So we first measured the margin of version 11 on many inputs. [Version 12](../decisions/a-leaner-force-pass.md) then spent some of it.

Every particle was compared with a walk at an accuracy of 4e-5, whose own median error against 400 direct sums was at most 1.3e-5. The share is the greatest of any limit of [the reference accuracy](../../docs/concepts/validation.md#forces).
The work is the walk's own count for a particle, in about nanoseconds. The inputs have 210,000 to 800,000 particles unless the table says otherwise, and the thin ones lie in a halo of mass 80, mostly tilted. A few have Plummer's kernel or two softenings.

| Inputs | Share of a limit | Work |
|---|---|---|
| `merger` with two million particles | 0.34 | 253 |
| Three smaller ones, `plummer`, two collapses and two cubes | 0.23 to 0.44 | 260 to 530 |
| Four of `galaxy`, three with a thin disc | 0.27 to 0.51 | 395 to 606 |
| Seven discs | 0.41 to 0.67 | 364 to 584 |
| Five light rings | 0.61 to 0.84 | 272 to 494 |
| Five faint streams, a spiral and a line | 0.56 to 0.87 | 306 to 465 |
| Two light shells, and two caps | 0.63 to 0.68 | 336 to 372 |
| Five heavy, soft shells | 1.06 to 1.55, [now 0.35 to 0.70](../bugs/closed/inner-edge-of-a-soft-shell.md) | 1,400 to 2,350, now 1,690 to 3,190 |

Round systems use a third of the limits, and light thin ones nearly all. There the tolerance comes from the halo's field, so every near source errs by all of it, and in one plane those errors add up.
A wider tolerance must therefore shrink where cells are flat. The hardest inputs were the faintest stream and the largest light ring.

## A tolerance from measured errors

We weighed three ways for a run to measure its own error, by reasoning alone, and built none.

| Design | What speaks against it |
|---|---|
| A sample in each bucket, which is a pure function of the positions | One leaf's fine walk should cost about a tenth of the bucket's, and its 16 errors are nearly one sample |
| One sample of the whole run in each step | It adds a round between all servers, and a small sample cannot vouch for the 99th percentile of the innermost 1% |
| A tolerance that is stored with the run, and a guard | A merger makes shells and streams later, so the guard must change it in mid-run, and a reversed run must know when |
