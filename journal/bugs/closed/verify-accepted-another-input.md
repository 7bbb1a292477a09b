# `verify` confirmed a run from an input that it did not come from

**Found by.** An independent review of 951aeee.

**How it showed.** A satellite started at x = 40. `verify` passed with a file that had it at x = 48.

**Cause.** A digest covers the integers and not the grid. The two files got the same integers on grids with different
origins, and the grids were never compared.

**Fix.** A start must have the record's grid and time as well as its digest. A model and each change of grid must give
the recorded grid. The record's count of particles, and the times and grids of its stretches, are checked too. From
physics version 6 on, its units must agree with G. Older runs may be from before that was required.

**Test.** `test_the_same_integers_on_another_grid_are_another_input` and `test_an_edited_record_is_not_verified` in
`tests/cluster/test_true_successes.py`.

**Cost.** None.
