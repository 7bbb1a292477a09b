# One hang early in a run was held against a whole lab

**Found by.** The simulated day, in which a hang 8 or 12 s into a large run stopped it for up to 7.8 s, where 5 s are promised. It did so in 5 of 16 seeds, so the test of one seed passed by chance.

**The causes.**

1. The model was unfair. The day's stand-in had eight blocks for each server, so its first cuts gave one slow server 2.8 million particles in place of 1.6. That explained three of the five.
2. A run's first copies delay all links at once, and that evidence fades only over many seconds. When the hang ended the epoch, it still pointed at a lab.
   If that was another lab, the prepare round did not wait for its servers. The leader's own lab was a majority and answered 30 ms sooner, so the epoch opened with 25 of 40 servers, which had to take over all slices.
   If it was the leader's own lab, the leader handed over for nothing.

**The fix.** Every particle of the stand-in is a landmark for the first cuts. And no lab is blamed at the end of an epoch if one server clearly explains the delays that still last.

**Not chosen.** The prepare round could wait a round trip for suspects. Every true fault would pay for that.

| The longest gap, in seconds | With finer cuts | With both |
|---|---|---|
| A hang after 8 s, seed 8 | 7.8 | 2.9 |
| After 8 s, seed 16 | 5.1 | 2.9 |
| After 12 s, seed 8 | 7.6 | 2.9 |
| After 12 s, seed 19 | Not run. It had 6.3 while only other labs were spared | 4.3 |

**What is left** is in [the open entry](../open/gaps-pass-their-bound.md).

**The cost.** If a lab's cut has so far reached one server, only that one is suspected.

**The tests.** `simulator_hang_*_into_a_large_run_*`, with the seeds above among them.
