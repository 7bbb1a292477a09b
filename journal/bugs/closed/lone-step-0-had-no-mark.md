# A model that had only its step 0 at a revocation got no mark

**Found by.** A developer (a model), by reading. The test below then showed it.

**How it showed.** A lab was revoked while a model stood at step 0, which that lab had helped to generate. The run was not marked as `unconfirmed`.

**The cause.** A revocation notes each run's newest step, and a 0 also stood for a run that had no step at all.

**The fix.** The note now names the runs that had committed just step 0, in further lines that release 0.6 ignores. Revocations by that release stay as they were, since their note cannot tell the two cases apart.

**The test.** `test_a_model_that_had_only_step_0_is_unconfirmed_until_a_recheck` in `tests/cluster/test_what_a_revoked_member_planted.py`.
