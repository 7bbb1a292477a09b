# `verify` refused the true input of a record that begins later

**Found by.** An independent tester of the fixes to physics and files.

**How it showed.** For a record made with `--first 3`, `verify --ic` said that the run's own input file was none of its steps.

**Cause.** The input was looked up by its digest, and the record did not list step 0.

**Fix.** If the record begins later, a file with the first step's grid and time is taken as that step. The listed digests then
decide: steps can be undone exactly, so no other input leads to them.

**Test.** `test_a_record_that_begins_later_is_verified_from_the_input` in `tests/cluster/test_true_successes.py`.

**Cost.** A wrong input is then found out only at the first listed step, with status 1.
