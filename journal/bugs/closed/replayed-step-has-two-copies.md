# A pinned replayed step had two copies in a run that asked for three

**Found by.** Two independent testers, of the protocol and of the clients.

**How it showed.** In a run with `--copies 3`, a replayed step was pinned, and two servers were killed. The step answered 503, while a
pinned stored step was still readable.

**Cause.** A replay computes with two copies, and its pins took their number of copies from it.

**Fix.** A client's pin on a replayed step, and the hold of a branch that starts there, ask for the copies of the replayed run. A request
for a pin is confirmed only once they exist.

**Test.** `test_a_pin_on_a_replayed_step_has_the_runs_copies` in `tests/cluster/test_replays.py`, which fails without the fix, and
`ReplayListTest.APinnedReplayedStepHasTheCopiesOfItsRun`.

**Cost.** Such a step takes the room of its further copies.
