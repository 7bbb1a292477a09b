# `latest` lagged by 30 s after a replay's turn

**Found by.** The work on [the unfinished redesign](../../decisions/the-unfinished-redesign.md).

**How it showed.** In a healthy pool with a large run, `latest` lagged by 29 s once a replay had had the pool.

**The cause.** The lag was the sum of the commits' intervals, which leave out the time between epochs.

**The fix.** Each server notes by its own clock when it first sees each step, and measures the lag from the first that came after `latest`.

**The test.** `Latest.CountsTheTimeInWhichTheRunStoodStill`.

**What it cost.** Nothing.
