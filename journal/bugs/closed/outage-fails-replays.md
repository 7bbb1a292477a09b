# An outage of over an hour made every replay under way fail

**Found by.** The developers by reading, and an independent tester of the core, who staged it.

**How it showed.** A majority was paused for two hours. A client's replay then ended with "it took far longer than it should have", and its step answered 410. A restoring replay failed too, so an alert called its step
hopeless, and a branch that waited for the step failed for good. Full disks or a long queue of replays would have done the same, and a scheduled snapshot would have been skipped.

**The cause.** A replay had a deadline of an hour and fifty times its estimate, by the pool's clock. That clock also runs while the replay cannot work.

**The fix.** The deadline is gone. A replay fails only for a reason that says something about its step: a wrong digest, a step that cannot be computed, or the certain loss of every step to start from.

**The test.** `ReplayListTest.ReplaysOutlastALongOutage`, which fails without the fix.

**The cost.** A client's replay that cannot work now keeps its place until the client releases it. `allowed_ms` is still written, with a huge value, for the leaders of earlier versions.
