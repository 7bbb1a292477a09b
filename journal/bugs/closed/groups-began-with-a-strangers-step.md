# The `groups` of a branch began with the first step of a later ancestor

**Found by.** An independent tester (a model), in a random campaign.

**How it showed.** B replaced A from step 40, C branched from step 0 of B, and another run replaced B. The default `since` of C then changed from 0 to 40, which chose its IDs anew, or was a 404 before C had reached that step.

**The cause.** The default was the first step of the oldest ancestor that still held its own, even if the asked run had branched off before it.

**The fix.** Such an ancestor is passed over. It costs nothing measurable.

**The test.** `test_groups_do_not_begin_with_the_first_step_of_an_ancestor_that_came_after_the_branch`.
