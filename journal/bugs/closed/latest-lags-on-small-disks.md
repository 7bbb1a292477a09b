# `latest` lagged by a minute on small disks

**Found by.** An independent review of 951aeee.

**How it showed.** With 300,000 particles on four servers with `--disk 100MB`, one reader and no fault, `latest` stood still for 54 s at a time.

**The cause.** Only three steps were guaranteed to readers, and each step of `latest` was pinned for about 80 s.

**The fix.** Where the recent steps do not fit, a step of `latest` is pinned only for as long as it is owed, and is not renewed early. Five steps are then enough. `latest` gets them whenever they fit beside the run with its shortest logs. Where fewer fit, the oldest step of `latest` gives way to the next, and is [owed](shown-step-is-gone.md) for the rest of its time. Two steps are then enough, so `latest` never waits for room, and `submit` refuses no more runs than before.

The further steps fill the fastest servers first. In one trial two of four reached 85% while the others were half empty, so the run waited and `latest` was refused. The run now waits only if the pool as a whole is crowded, or if no two machines have room. While it waits, `latest` moves to the newest step, which costs nothing.

**The test.** `RetentionPolicyTest.LatestKeepsItsPaceOnDisksWithRoomForElevenSteps`, `LatestKeepsItsPaceWithRoomForTwoSteps` and `test_latest_keeps_up_with_a_run_that_leaves_room_for_few_served_steps`.

**What it cost.** On such disks the stores compact more often, and a visitor who returns to a step is more likely to wait for a pin, or for a replay.
