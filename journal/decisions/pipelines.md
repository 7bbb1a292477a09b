# Pipelines and lean multipoles

After [the shortcuts](shortcuts-for-large-runs.md), a step took 0.77 to 0.79 of eb82e7a's, the target was 0.72, and the margin of accuracy was spent.
These changes take about a tenth off the step, and change forces only by rounding. [The guide](../../docs/concepts/performance.md#time-to-solution) has the result. **The target is met with AVX-512 and with a small softening, and missed otherwise.** With AVX2 on Zen 5, 2M particles gave 0.72, 0.73 and 0.72.
On 31 inputs of 230,000 particles, the mean change of a force was under 1e-5. The largest was 2e-3, probably where rounding tipped a test.

The figures here are milliseconds of CPU in one step of `merger` with 2M particles (`bench/step_bench.cpp`), on a very busy AMD EPYC (Zen 5). The builds ran at once on one core, and `perf` divided the time among
their functions. A step took 470 to 750 ms with AVX-512, and 800 to 1,400 with AVX2, as the load varied. So compare only within a cell. Each is one comparison, and is good to 2 or 3 ms.

## What each change gains

| Change | Bits | AVX-512 | AVX2 |
|---|---|---|---|
| The rough spline kernel as a pipeline of four stages, with no scaling of its sources | Version 10 | 85 to 73 | 162 to 140 |
| The rough Newtonian kernel in the same pipeline | Version 10 | 53 to 51 | None |
| The fast kernel in a pipeline, for dense leaves | The same | 35 to 34 | 65 to 64 |
| M2L sums 7 and 9 harmonics in place of 10 and 15 products, and with AVX2 splits the fourth degree into two loops | Version 10 | 29 to 21 | 56 to 41 |
| M2L's lower degrees with 50 multiplications in place of 61 | Version 10 | 34 to 30 | 76 to 71 |
| M2P in two stages | The same | 20 to 16 | 43 to 37 |
| The pulls inside the softening are summed only if a bound on them says that they may cancel | The same | 9 to 2 | 8 to 3 |
| Sources get their places as they join the queue, and not in a loop of their own | The same | 33 to 31 | 35 to 32 |
| Masks become bits in one instruction | The same | None | 55 to 49 |
| The last split of a k-d cell ranks its 32 keys, in place of a search | The same | 34 to 32 | 35 to 32 |
| The sort counts four distant parts in turn | The same | 17 to 14 | 17 to 15 |
| A reproducible sum finds its top place from 32 bits | The same | None | 15 to 8 |
| `evolve` keeps its particles on huge pages, as servers did | The same | 39 to 32 | 47 to 41 |

Two more changes were kept for their fewer operations, though their gain was within the noise: separations by subtraction, and three sums fewer in M2P.

**Why pipelines.** The work on one pair is a chain of about 40 cycles, and the CPU does not look far enough ahead to fill its multipliers, least of all when another thread shares the core.
Taking four pairs abreast had not helped, because GCC put the operations back in order. An empty `asm` statement now holds each stage in place. In a test loop, twelve multiplications took 5.1 ticks.
A spline pair took 7.5 before and 6.5 after, and a Newtonian one 5.9 and 5.4. The kernel sums weighted places and not separations, so that few values live from stage to stage.

**The lean multipoles** multiply by the fourth power of the inverse distance, which a float holds only if the softening is over 2^14 grid steps and the system under 2^50. Other runs keep the general form.

**A mistake on the way.** The ranking read 32 keys, but AVX2 had padded only eight. The benchmark prints a digest, which showed that the two instruction sets differed.

## What lost

The first three are in commit cf5b0452, and the next four in a6d1e450.

- **Filling a leaf's lists within its test,** by scalar stores with no branch, took 35 in place of 19. We guess that loads wait for the stores, whose addresses come late.
- **Making 16 leaves in three stages** took 19 in place of 17.
- **A packet's test in two stages** gained nothing.
- **Prefetching leaves from within the kernels,** two ahead, saved 4 in the lists and cost 20 in the kernels. With no prefetching they take 40 more. Not prefetching the children of tested cells saves 7 and costs 25.
- **Joining M2L's first two loops** took 55 in place of 50.
- **Pinning the order of M2L's sums** took 30 in place of 18.
- **Blocks of 256 or 128 particles in the kick** were no quicker than 512.
- **Squared distances as |t|² + |s|² − 2 t·s** have two operations fewer, and were an eighth slower in the test loop. Integer minima gained nothing there.
- **GCC's options** for register allocation, scheduling and partial redundancy changed a step by −1 to +10%. GCC keeps many sums on the stack with AVX2, even where registers are free. Copying arrays vector by vector cured one such loop.

## What is left

With AVX-512, pairs are 27% of a step, multipoles 19%, tests and lists 22%, the sort and the trees 17%, and the drifts, kick, digest and energy 10%. The pair kernels are within a quarter of the multipliers' limit,
so the kernels can gain little more on this method. A step of 410 ms at 3.1 GHz is 640 cycles a particle, where the multiplications need about 230 by our count.
The rest is spread over some thirty short loops, none above 8%, which wait for mispredicted ends and for the cache. The aim of 0.55 would need fewer interactions, as from mutual ones, which is a rewrite of the walk.
Coding the kicks is under 1% of a pooled server's CPU time, so it was left alone.

## An earlier comparison

Driftwell 6596be3 took 15 times as many steps an hour as GADGET-4, with 32M particles on 16 cores: 1.1 to 1.2 s a step against 16.5 to 17.6. Both had one shared time step.
Users of GADGET-4 would turn its individual steps on, so the guide now compares the time to solution.
