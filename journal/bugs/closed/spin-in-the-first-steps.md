# A thread that spun in a new run's first steps stopped it for two minutes

**Found by.** The author of the rule for spinning threads (a model), who noted it as a limit.

**How it showed.** In the simulator, a compute thread began to spin just after step 0. The run stood still until that server's own limit of two minutes had passed.

**Cause.** A spin is measured against the usual step, which is the median of at least three.

**Fix.** Until there are three, the longest step so far stands in for it, for spins only. That measure may be far too short, so a leader lets it end at most one epoch of a run.
The other guards are unchanged: nobody gives up if many servers compute that long, or if the rest cannot do without it.

**Test.** The situation `spin-in-a-first-step`, which failed in ten seeds of ten. It now also requires the promised gap, and passed in 40 seeds each on five and nine servers.
We had feared that an unbalanced first step would get sound servers left out. Five runs on real processes had no such epoch, with up to eight million particles, 1,000 substeps, or 64 hole substeps. No real thread was made to spin.

**Cost and limits.** A sound server can cost a new run one epoch, if it alone has a job that is longer than all earlier steps. In a large run step 0 is long, so a spin is found that much later, and can pass the promised gap.
A spin before step 0 is committed, a second one in the first steps, and one in a side run's first steps [are still open](../open/gaps-pass-their-bound.md).
