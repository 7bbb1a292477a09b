# A pin that is renewed after a branch has become the default run needs two releases (open)

**Found by.** An independent tester of the fixes to pins.

**How it shows.** A user who never names a run pins a step. A branch that shares the step becomes the default run, and the user renews the pin by the same URL. A release then answers 200, but the step stays pinned until the first pin's time is over.
Nothing is lost. Version 0.4.0 did not have this bug.

**The cause.** A token now has [a pin of its own through each run](bug-release-through-a-branch.md), so the renewal made a second pin, and the release ends only that one. A further `driftwell query unpin` ends the first.

**Why it is left.** The server cannot tell this user from two programs with one token, of which one has pinned the step through the parent. To end both pins would bring back the older bug, in which a confirmed pin was lost, and that is worse.
The release could say that another pin remains. That was not tried.

**The test.** `tests/known_issues/test_pin_renewed_through_a_branch.py`, which is expected to fail.
