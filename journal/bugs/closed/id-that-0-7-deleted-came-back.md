# A new run with an ID that release 0.7 had deleted wrote over that run's snapshots

**Found by.** It was known by reading. The author of the fix (a model) showed it.

**How it showed.** An operator's own client submitted a run with that ID after an upgrade. The pool took it, and both of the old run's snapshots were gone or changed.

**The cause.** Releases up to 0.7 listed no spent IDs, and a pool took any unlisted ID until 256 further deletions.

**The fix.** If the pool has counted more runs than it lists or remembers, it takes only IDs that follow from a run's number. No release up to 0.7 made such an ID.
A client could also draw an ID from a future number, submit it without that number, and submit it again 256 deletions later. So an ID that comes without a number is now listed for good, and one that comes with a number must follow from it.

**The cost.** In such a pool, the command line of 0.7 can no longer submit. Its error says to use this version. Each ID without a number takes 8 bytes of the configuration. They are taken only until the 257th deletion, and the command line makes none.

**The test.** `tests/cluster/test_ids_that_an_old_release_deleted.py`, `AnIdNeedsItsNumberIfAnEarlierReleaseHasDeletedARun` and `AnIdThatWasChosenFreelyPassesWithNoLaterNumber`.
