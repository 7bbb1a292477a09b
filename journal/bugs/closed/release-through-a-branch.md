# A release through a branch ended the pin on its parent's step

**Found by.** An independent tester of the clients.

**How it showed.** A token pinned step 7 of a run for an hour. It then pinned step 7 of that run's branch for 10 s, and released that pin by its number. Two minutes later the parent's step answered 410.

**Cause.** The two runs share the step, and a token had one pin on it.

**Fix.** A pin, and a request for a replay, notes the run through which it was asked for, and a token has one for each such run. A release ends the pin of the run that it names, or the one whose number it gives.
When a run is deleted, its pins pass to the runs that share the step.

An independent tester found four faults in the first form of this fix. A release that named no run answered 200 and left the pin, if a branch had become the default since. It now answers 202 with the pin's number, which `query unpin` follows.
The same happened between servers of two versions. And two pins of one millisecond got the same number, so a repeated release ended both. `ReplayListTest.PinsOfOneMomentHaveNumbersOfTheirOwnByWhichAnOlderServerReleasesThem` covers those two.
Lastly, a renewal through a new default run took a second of the token's 32 places, and could be refused. A step now takes one (`AStepTakesOnePlaceOfATokenThroughAnyNumberOfRuns`).

**Tests.** `test_a_release_through_one_run_leaves_the_pin_through_another`, which fails with release 0.4.0, and `ReplayListTest.ATokenWaitsForAReplayThroughEachRunThatItHasNamed`.

**Cost.** Holds, replays and two commands have new fields, which older servers ignore. A pin that an older release made, or that `revoke` has restored, counts as taken through any run.
`revoke` does not restore a pin that a hostile leader has ended if the token has since released a later pin on that step through another run.
