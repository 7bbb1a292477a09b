# A pin that is renewed after a branch has become the default run needs two releases (fixed)

**Found by.** An independent tester of the fixes to pins.

**How it shows.** A user who never names a run pins a step. A branch that shares the step becomes the default run, and the user renews the pin by the same URL. A release then answers 200, but the step stays pinned until the first pin's time is over.
Nothing is lost. Version 0.4.0 did not have this bug.

**The cause.** A token now has [a pin of its own through each run](release-through-a-branch.md), so the renewal made a second pin, and the release ends only that one. A further `driftwell query unpin` ends the first.

**The fix.** To end both pins would bring back the older bug, in which a program lost the pin that it had taken through the parent by name. So a pin now notes whether any request for it has named a run.
If none has, it follows the default run: a request that names no run renews it, and a release that names no run ends it. If a pin that was taken by name stays, that release answers 202 with its number.

**The test.** `test_a_pin_that_names_no_run_follows_the_default_run`, which fails on 0.5.0.
