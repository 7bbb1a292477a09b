# Foresight

When matter moves fast, each plan waits for a sample of the next step's keys; and no server is sent a surprise that it has no memory for.

## The problem

`collapse:n=1.28e8` on 64 real machines with one core and 4 GiB each falls in about 380 steps. The median step took
0.9 s, and steps 368 to 377 took 2.6 to 5.2 s. In the next three, single servers were given 11 to 18 million particles,
where a share is 2 million. The kernel killed them, their followers took over and died too, and after nine deaths the
pool fell back on its anchor, from which it would have come to the same end. No commit was lost.

The cuts of a step were made from counts two steps old, and the sphere was shrinking by a large factor in each. A new
epoch made it worse, as its first two plans have no counts at all. And the balancer knew of no memory limit unless
`--memory` was given.

## Options

- **Extrapolate a sample two steps ahead,** and go on planning early. This was the first idea, and was not built. It
  needs the next force, which changes most at the very moment that matters, and it does nothing for a new epoch.
- **Wait for the exact keys.** Between the end of one step and the migration of the next lies only a drift, so they are
  known. The plan can then no longer be made while the step before runs. Servers waited 0.05 to 0.16 s for it, in which
  they send their records. This was chosen: it cannot be wrong by more than the sample's noise.
- **A guard alone** would save the servers, but would allow four shares on one of them before it acted.

Particles are sampled by ID, so the sample is the same in every step, and its noise does not shake the cuts. They are
kept while no server would get 1.2 times its share, since new ones move most particles.

**When to begin.** Much migration is the wrong sign: a galaxy's core has plenty, and its counts stay the same. The sign
used is the net change of the servers' counts in one step, over all particles. In the traces of real machines, with the
cuts at rest, it was 0.002 to 0.004 for `merger`. For the collapse it was 0.03 at step 324, and 0.06 at about step 357.
The first threshold tried was 0.06. By then the usual planning was moving nearly everything every third or fourth step,
in steps of up to 2.5 s, so it is 0.03.

**The guard** covers what comes without warning: a new leader or a resumed run in the densest moment, or a fixed split.
It refuses only what is both unforeseen and too large, so a server that the balancer has filled on purpose does not trip
it. It never refuses a plan made from a preview, so the run always advances. Batches between neighbours on the curve,
and those like the last step's, do not wait for it.

## Figures

On 16 cores of a shared 32-core AMD EPYC virtual machine, with one disk for all servers. `collapse:n=8e6` on 16 servers,
with a step of 5e-4, falls in 96 steps. One run each, of 130 steps, with the same digests:

| | Before | Threshold 0.06 | Threshold 0.03 |
|---|---|---|---|
| Median step | 0.31 s | 0.33 s | 0.27 s |
| Step 96, the densest | 5.77 s | 0.61 s | 0.48 s |
| Slowest step after the eighth | 5.77 s | 0.81 s | 2.35 s |
| Steps 9 to 130 together | 66 s | 44 s | 46 s |
| Most particles on a server, in shares | not recorded | 1.7 | 1.4 |

In the step of 2.35 s no server was busy for more than 0.36 s. Commits lagged for a dozen steps, probably because of the
disk: when every particle migrates, every record is as large as its slice. Before that, the slowest took 0.73 s.

With 4 million particles on 64 servers, the largest had 1.4 shares from step 84 to step 110. `merger:n=8e6` on 16
servers took 0.285 and 0.278 s a step before, and 0.288 and 0.279 s after, timed alternately.

With 2 million particles each and all of them migrating, servers peaked at 1.0 to 1.1 GB, twice the usual. That is where
the 300 bytes for an arrival come from.

## What is left

A step in which every particle migrates takes about twice as long as a usual one, however well it is balanced. The aim
of 1.5 would need cheaper migration. Previews ignore the cost of regions, and count only particles.

That factor of two was a figure from one machine, where bytes are cheap. On the 64 real machines the run now passes its densest
moment with no server lost, but steps in which everything migrates take 3 to 6 s against a median of 1.1 s. After 40 of them a
server's disk was full. Those steps should perhaps be followed by new bases at once, so that their logs can go.
