# The check of IDs held up a file's first step for minutes

**Found by.** An independent tester of the core (a model).

**How it showed.** A file of four million particles took 50 s to its first commit on 16 servers with round trips of 80 ms, against 3 s in 0.6. By arithmetic, 1.2 billion could have taken days.

**The cause.** [Our own check for duplicate IDs](duplicate-ids-across-slices.md) fetched an equal, small page from each holder. If IDs follow positions, as they often do, only one holder has the next IDs. Each round trip then covered a few hundred or thousand.

**The fix.** The leader first learns where each holder's pages begin. Each round then fetches the next million IDs from whoever has them, and they are sorted off the event loop.

**The test.** `IdCheckTest.TakesFewRoundTripsIfIdsFollowPositions`.

**The cost.** The leader holds a million IDs in place of 65,536. All IDs still pass through it, in one round trip and one sort for each million. By arithmetic that is some minutes for 1.2 billion. `status` names this wait once it has lasted a second (`test_status_says_that_a_run_waits_for_its_check_of_ids`).
