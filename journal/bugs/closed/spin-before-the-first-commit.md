# A thread that spun before its epoch's first commit stopped the run for two minutes

**Found by.** The author of the rule for spinning threads, who noted it as a limit.

**How it showed.** In the simulator, a compute thread began to spin as an epoch opened. The run stood still for 116 s.

**Cause.** Loading slices is one job of any length, and looked like a spin. The leader therefore ignored all spins until the epoch had committed a step.

**Fix.** A load counts its batches of records, and the time of a job is counted as a spin only since the last of them. The leader's exception is gone.

**Test.** The situation `spin-as-an-epoch-opens`, which failed in all four seeds that were run with the code of 0.6. It was not tried on real processes, or with slices that take minutes to load.

**Cost.** During an upgrade, a server of 0.6 that alone loads for long can be told to give up once. [A spin in a new run's first steps](spin-in-the-first-steps.md) has its own entry.
