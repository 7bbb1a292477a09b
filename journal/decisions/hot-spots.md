# A hot region is predicted, and dealt out in pieces

Cuts cannot follow a moving region that costs 30 times the usual. Its pieces belong to no seat, and go to whoever has
time.

## The problem

One server's share of the particles costs 30 times as much and moves by its own width in 20 steps. In each step, work
worth 1.5 servers appears at its leading edge. Loads are two steps old when they take effect, so the owner of that edge
gets three servers' work that nobody planned for.

## Options

**From the model** (see [balancing](balancing.md)): 64 servers, and the mean step over ideal.

| Option | Step | Particles moved a step |
|---|---|---|
| An equal split | 10.08 | 0 |
| Unbroken domains, with cuts that follow the cost | 2.38 | 3.0% |
| Hot pieces dealt out, as last observed | 2.18 | 0.22% |
| Hot pieces dealt out, as predicted from the speed of the region's two ends | 1.02 | 0.19% |

With unbroken domains some twenty servers sit inside the region, and all their neighbours shift as it moves. Dealing
avoids that: every server keeps its ordinary seat, and hot particles are few for their work, so they are cheap to move.
It also keeps particle counts level, which the phase before the barrier needs. But it is prediction that removes the
overload at the edge. The price is that a server has 2.2 runs of the curve and not one, and so more peers.

A stretch is hot if its particles cost five times the lower quartile and it holds half a server's work. Nothing else is
assumed of it: it may stand still, grow or be one of several. A region that jumps costs two slow steps.

## What failed

Swaps at first relieved servers of the hot work that was predicted for them, by giving away their ordinary slices. That
scattered whole domains: 1.09 of ideal and 3.7 runs a server, against 1.02 and 2.1 once swaps ignored hot work.

At 1,000 servers the step is 1.16 of ideal. The likely cause is that profiles are coarser there, to bound what the
leader takes in, so one piece at the edge is a large share of a step.
