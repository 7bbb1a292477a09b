# Files of an abandoned writing stayed beside a snapshot

**Found by.** Two independent testers of the operator's tools (models), at a412eb5d and in 1092cab2.

**How it showed.**

- A leader was killed during a snapshot, the next one wrote it again, the run was deleted, and the first returned. In 2 of 11 trials a healthy server's removal was then refused, and an alert blamed a lack of room.
- `driftwell run` was interrupted, and a short resume on fewer servers ended with status 0. One step's files then had 13,437 rows for 8,000 particles. A hidden draft outlasted three resumes.

**The cause.** Leftovers were tidied only in a later look, and only for runs that still wrote that step. They have the names of the true files, so their servers could take no copies of those. Of two whole writings, the one with the lower checksum counted, even if it was the abandoned one. Nothing removed drafts.

**The fix.** The writing with more copies counts. Leftovers go before a snapshot is confirmed, and in every look, for runs in any state. Where the snapshot cannot be written again they are moved into a hidden folder, and not deleted, since a hostile member can forge a listing. The scrub removes drafts that nobody has touched for twenty minutes.

**The cost.** One more listing for a snapshot that has leftovers. Files that were set aside take room until somebody removes them.

**The tests.** `test_an_abandoned_writing_of_a_deleted_runs_snapshot_holds_up_no_removal`, `test_a_run_ends_without_the_parts_of_an_interrupted_writing` and `test_only_old_drafts_are_cleared_away`.
