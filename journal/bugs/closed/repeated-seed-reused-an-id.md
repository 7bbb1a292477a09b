# A repeated seed gave a submitter's new run the answers of its deleted one

**Found by.** The author of [the first fix for reused IDs](submitter-reused-a-deleted-runs-id.md) (a model), who thought that it could harm only the submitter's own files. That guess was wrong.

**How it showed.** A submitter's own client used one seed for a run of 200 particles, deleted that run, and used the seed again for 300 particles. Two seconds later, another token got the old run's sums and series for the new run.

**The cause.** The run's ID follows from the seed, and the pool remembered neither once it had forgotten the deletion. Stored answers, series and snapshots all go by that ID.

**The fix.** A seed now begins with the date. The leader notes the seed of each submitter's run that is deleted, keeps the highest 128 for each submitter, and refuses those. Once that list is full, it refuses all lower seeds too.

**What was weighed.** Refusing every seed from before the last deletion needs no list, but two deletions would then spoil any upload that was under way.

**The tests.** `test_a_seed_gives_no_second_run_the_same_id` in `tests/cluster/test_submitters_own_clients.py`, and `SpentSeedsTest`.

**The cost.** The configuration has up to 1 kB more for each submitter. A submission is refused, and must be repeated, if its submitter has begun and deleted 128 other runs during its upload.

**What is still trusted.** The pool cannot note a seed that it does not have. So an operator's own client must draw its IDs at random, and so must a submitter's that names no seed before the pool's first deletion.
A leader of 0.6 notes no seeds, and a hostile one can drop them.
