# A server has too many peers when the leader's lab fails in a pool of 600 (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** The limit is 128, and `driftwell_sim --drill --servers 600` has shown 193. [Two paths open links outside the budget](one-network-layer.md), but the cause is not known.

With `--seed 1`, a server also had 168 peers while the pool started. On a crowded machine that trial had not finished its first fault after 15 minutes, and we stopped it.

**What is left to do.** No fix was tried.

**The test.** None yet.
