# Starting a stopped pool to call off a replacement carried it out

**Found by.** An independent tester of the operator's tools.

**How it showed.** A run waited to be replaced in the folder of a stopped pool. `runs` advised `delete` to keep it, and `delete` advised `run --dir DIR --stay`. That command let the replacement go on, which deleted the old run within a second.

**The cause.** Every resume took the last step away from the run that it chose, and set it running, even if the operator had named no run.

**The fix.** `--stay` with neither `--run` nor `--steps` only starts the pool. Every run keeps its state and its last step, and a replacement that has yet to compute its first step is paused. A plain resume refuses to set off a replacement that would not have gone on by itself, and every resume says which run will be deleted.

**The test.** `test_starting_a_stopped_pool_to_call_off_a_replacement_deletes_nothing` in `tests/cluster/test_nothing_is_destroyed.py`. It fails with release 0.2.0.

**The cost.** To take a finished or paused run further with `--stay`, one must now give `--steps` or `--run`.
