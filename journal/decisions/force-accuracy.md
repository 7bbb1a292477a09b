# When to accept a cell

The prototype's criterion held only for large, cuspy systems; five changes make it hold for all the inputs we could think of.

The prototype accepted when m (r_t + ρ)⁴ / D⁶ < 6.2e-4 (|a| + 0.1 Σ m/d²). We began with that and 5e-4, and compared with
direct summation on about 55 inputs of 1e3 to 2e6 particles. Figures are the worst error over its limit, so 1 is the edge.
Cost is from interaction counts.

| Input | At first | At the end |
|---|---|---|
| Merger, 2e6 | 0.75 | 0.66 |
| Merger, 1e5 | 1.2 | 0.55 |
| Cold sphere, 2e6, innermost 1% | 1.65 | 0.63 |
| The same at step 60, median | not measured | 0.89 |
| The GADGET-2 galaxies | 1.3 | 0.42 |
| Half of the particles in one point | 2.4 | 0.32 |
| Five softenings over eight decades | 2.6 | 0.62 |

The cost on the large merger rose from 129 to 137 a particle.

## What worked

1. **Less credit for cancelling pulls,** 0.022 instead of 0.1. That term was why the centre of a cored system failed.
2. **Graininess.** In a small system every interaction sits at the tolerance, while in a large one the near cells are
   limited by the angle and err much less. The lane's own field over the whole field measures this locally, so it also
   tightens thin discs and the top of the tree, where accuracy is cheap.
3. **A lane's tolerance is for its outskirts.** Distances in the estimate are blurred by 3 r², where the prototype had r²/4.
4. **Small sources count eight times.** Many small cells on one side of a large lane all err in the same direction. This
   took the merger of 1e4 from 0.75 to 0.52, for under 2% on the large one.
5. **An octupole test,** m ρ³ / D⁵. It changes nothing in large systems, but mends skewed cells in small and softened ones.

A heap of coincident particles needs more: it shares one error, which may be the median, and its own pull, really zero,
inflated the estimate. Lanes smaller than the softening leave out the sources that they lie inside.

## What did not

- We guessed that the octupole was the main error, and that weighting it would buy speed. At equal error the cost was the
  same (0.77 at 129, against 0.75 at 129). Most knobs move along one flat line: 1.5 times less error for about 13% more.
- Using D² − c r_t² for the nearest particle cut the tails, but cost 7% where item 4 cost 2%.
- Leaving out the surrounding sources for *all* lanes mended the heaps too. But it gave lanes near the root a tolerance of
  almost nothing, and at 256 servers the mean number of peers was 140 to 160.

Runs under 200,000 particles get up to 3.3 times less tolerance on top. Time hardly matters there, and a percentile of a
small part is a handful of particles.

The tolerance goes as accuracy^(13/8), because a finer one makes more interactions, whose errors add. With the power 3/2
the cold sphere missed 1e-5 by a fifth.

## The edge of a very wide spline

With five softenings over eight decades, the outermost 1% of a merger of 190,000 had a 99th percentile of 0.72e-2 to
1.04e-2 on six seeds (all 1,900 particles), against a limit of 1e-2. We had blamed the decades. But every bad particle
had the widest softening, 100 kpc, and lay near 280 kpc from a galaxy, where its spline ends. There the force leaves
Newton's as 16 (1 − r/h)⁴, a fourth-order term that the error estimate does not know, and it comes from the one source
that makes nearly all the field. Two softenings show it as well (1.1e-2). One alone stays just inside (at worst 0.86e-2, of
lengths from 30 to 125 kpc), because its lanes are narrower: classes divide the particles among them.

So with several softenings, a lane whose kernel holds much of all the mass gets 0.4 of the tolerance. The two cases fell to
0.64e-2 and 0.75e-2 at worst, on two seeds. The test is local, since an escaper would spoil any measure of the system's
size. It is not applied to runs with one softening, which meet the limit and keep their bits. This is physics version 3.

## A heap cut by a split

A test's heap of coincident particles had been made ten times lighter to pass, which hid a real fault. When a split fell
inside a heap, a few members could end up in a wide leaf with strangers. That leaf's tolerance came from the heap's pull,
which its members do not feel. With heaps of 120 and 1,000 among 600 other particles, some member was off by over 5e-3 in
49 of 240 trials, and by up to 120%. A split now moves to the nearer end of the heap, and the worst in those trials is
1.6e-4. Smaller heaps are within 1e-2. The test has its first mass again. Input without coincident particles keeps its bits.
This is physics version 4.

A clump that is only a few grid steps wide, and not coincident, still has errors as large as its forces: its centres of
mass are rounded to the grid.
