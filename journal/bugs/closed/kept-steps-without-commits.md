# A run that was brought back listed kept steps that could never be read

**Found by.** An independent tester of the core.

**How it showed.** A run got `--keep-every 5` after 10,100 steps, and was later replaced and brought back. Every second of its listed kept steps answered 410, and a replay of such a step never ended.

**Cause.** The history spared commits by their distance from the run's first step, but the holds were spaced from where the schedule began. So steps were held whose commits were gone, and nothing can restore those.

**Fix.** Both now use the same list of schedules. And no step is held again without its commit: where an older release has thinned the history, only the steps that it left are taken.

**Test.** `HoldRestorationTest.NoStepIsHeldAgainWithoutItsCommit`.

**Cost.** None. Holds that release 0.4.0 has already made in this way are not mended.
