# `latest` of a run that waited for its turn got a 404

**Found by.** An independent reviewer of the promises (a model), as [B4](../../trials/documents-that-disagreed.md).

**How it showed.** A queued run or branch answered 404 for `latest` and `newest`, which P36 forbids. Clients take a 404 as final.

**The cause.** Both names were treated as the number of the run's first step until that was committed.

**The fix.** They answer 503, and say what the run waits for. A run that has failed before its first step answers 409, so that clients do not wait for nothing. Python raises `BadRequest` for that.
We did not let `latest` mean one of the parent's steps, since a script that waits for the branch would then analyse the wrong step.

**The tests.** `test_commands_without_a_name_mean_the_run_at_work` and `test_a_branch_that_waits_for_its_turn_has_its_parents_steps`. `test_the_operators_run_with_such_slices_fails_too_and_the_next_has_its_turn` has the 409.

**The cost.** Python now waits for such a run, and raises `Unavailable` instead of `NotFound` when its patience ends.
