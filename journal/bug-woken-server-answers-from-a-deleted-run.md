# A server that wakes from a pause can answer from a deleted run (open)

**Found by.** An independent tester (a model).

**How it shows.** Two followers of five are paused for about 5 s. Meanwhile the run `x` is deleted, and a new `x` is submitted. For some tenths of a second after it wakes, one of them answers `/v1/runs/x/steps/10/sums` from the deleted run. The header has that run's ID. This breaks P85.

It showed in 2 of 6 rounds with a94e656b and with release 0.7, and in none of 12 without the pause. No revoked token was served in 10 such rounds.

**The likely cause.** Heartbeats that have waited in the socket count as hearing a leader now.

**What was tried.** No fix yet. Compare the header `Driftwell-Run-Id`.

**The test.** `tests/known_issues/test_woken_server.py` showed it in three runs of three at d5bd3d55. It depends on timing, and has no version in virtual time yet.
