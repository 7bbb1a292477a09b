# A step 0 that a faulty server had made was called true

**Found by.** An independent tester of the core (a model).

**How it showed.** Step 0 of a run from a model differed from `evolve`'s and had no mark. The alert and `recheck` both advised a branch from it.

**Cause.** Doubts began at step 1, although the servers compute a model's step 0. The number 0 also stood for "none" in the stored findings.

**Fix.** Doubts and findings have optional fields for step 0. A stored doubt from step 1 of a model's run, as 0.6 wrote it, covers step 0 too until a recheck confirms that. A recheck compares step 0, and advises a new submission if it is wrong.

**Test.** `test_a_models_step_0_is_in_doubt_and_a_recheck_finds_it_wrong` in `tests/cluster/test_what_a_faulty_server_computed.py`. On 0.6 the step has no mark. The tester's script passes.

**Cost.** The `first_step` of a doubt can now be 0.
