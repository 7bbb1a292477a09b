# A series that had just been replayed never became whole after a revocation

**Found by.** The simulator, with seed 20 of `--files`, in the first 60 seeds that had series.

**How it showed.** A series had 2 of its 6 rows for good, and named nothing that it waited for. Its server asked for the same replay every second.

**Cause.** A revocation discards the rows of all series. A finished replay then keeps only its last step, and not the steps on its way. The walk still
joined that replay for those steps, and waited for frames that could not come. Each request renewed the replay's pin, so it never went away.

**Fix.** The walk counts on a finished replay only for the steps that it still holds, and has the others replayed anew.

**Test.** `test_a_series_that_was_just_replayed_is_computed_again_after_a_revocation` in `tests/cluster/test_series_come_to_an_end.py`.

**Cost.** None.
