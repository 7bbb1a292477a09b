# A file with a lost or damaged receipt counted as a copy

**Found by.** An independent tester of damaged files (a model).

**How it showed.** With one receipt missing, the snapshot was not whole once the other holder was away. With one flipped bit in a receipt, half of all listings lacked the step although a sound copy existed.

**The cause.** A receipt had no checksum. A file without one passed for a file of the first version. Only the last listed copy of each file was tried.

**The fix.** A receipt has a checksum of its fields and of the names of its file and folder. A copy counts only if it can stand in for the file in the whole snapshot. If the last copies do not add up, the others are tried, which covers one damaged receipt of 0.6 in a snapshot. A file that has only lost its receipt gets it back, if its contents and its checksum fit.

**The test.** `test_a_copy_that_could_not_serve_is_made_again` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** Receipts have two more optional fields.
