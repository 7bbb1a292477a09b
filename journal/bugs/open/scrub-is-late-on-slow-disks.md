# A disk that needs over twenty minutes to read its files is checked less often than promised (open)

**Found by.** A reviewer (a model), by reading [the earlier fix](../closed/scrub-too-slow-for-large-disks.md).

**How it shows.** A server should check all its files in ten to twenty minutes. 550 GB at 100 MB a second take three hours, in virtual time. Rot counts as a copy for that long.

**The cause.** The scrub rested for half of the time, so it was late as soon as the reading took over ten minutes.

**The fix, as far as one is possible.** The rests now shrink if the round ends in time only so. That holds for a disk that needs up to 19 minutes, and `ScrubPace.SoIsOneThatNeedsNearlyAllOfThatTimeToRead` checks it.

**The cost.** Such a disk is kept busy for up to all of its spare time. No real slow disk was tried.

**What is left.** The scrub must read every byte, so no pace helps a disk that is slower still. Such a disk keeps its rests, since it would otherwise be busy for ever and still be late.

**The test.** `tests/known_issues/test_scrub_on_a_slow_disk.py`, which is expected to fail.
