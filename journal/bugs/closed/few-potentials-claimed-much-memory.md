# A small server refused the potentials of five particles

**Found by.** An independent tester of the fixes (a model).

**How it showed.** With `--memory 200MB`, `fields=potential` got a 413 for any selection but `ids`.

**The cause.** The route claimed memory for 200,000 particles before it knew their number. Our new account of answers' memory refuses such a claim, where the old code cut it down.

**The fix.** The route counts the selection first.

**The test.** `test_a_few_potentials_claim_little_memory` in `tests/cluster/test_answers_of_a_small_server.py`.

**The cost.** One more scan of the selection.
