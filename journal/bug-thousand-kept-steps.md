# A run keeps at most 1,000 steps, whatever the disks hold

**Found by.** An independent review of 951aeee.

**This bug is open.**

**How it showed.** `driftwell run --steps 1300 --keep-every 1` with 100 particles kept only 1,000 steps, with 64 GB free, and said nothing. A pool of 600 servers keeps only 333.

**The cause.** `kept_steps_that_fit` is capped by `kMaxKeptSteps` and `kMaxServerStepsKept`. Both were meant to bound the inventory, which [is now paged](bug-inventory-of-many-steps.md).

**What has changed.** `driftwell run` now prints the pool's alerts, so the thinning is no longer silent, and the guide to storage states the limit. The alert still blames the disks.

**What a fix needs.** No fix has been tried. More than the inventory has come to rely on the cap. `History::thin` uses it to bound the commits that every server stores, and `floor.cpp` to bound the steps that a store keeps against a hostile leader. The leader also lists all kept steps at each review of the holds. Each of these needs another bound before the cap can go.

**The test.** `tests/known_issues/test_many_kept_steps.py`, which is expected to fail.
