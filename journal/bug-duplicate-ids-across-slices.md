# A submitter's own client can upload duplicate IDs

**Found by.** An independent tester of damaged data (a model).

**How it showed.** A slice with the IDs 1, 2, 2 and 4 was accepted, and its run committed steps. The command line refuses such a file, so it takes a client of one's own.
Only that submitter's run is harmed.

**The cause.** A server checked only a slice's digest and its box.

**What is fixed.** A server refuses a slice that has an ID twice. `test_a_slice_with_duplicate_ids_is_refused` in `tests/cluster/test_submitters_own_clients.py` shows
that.

**What is left.** Two slices can still share an ID. Slices are cut by place, and no server need hold both, so a check on each server would be easy to get round. A sound
one must gather all IDs before the first commit. The engine for queries reads only runs that are listed, and the leader has no such pass. That was not built.

**The test.** `tests/known_issues/test_what_a_submitter_can_upload.py`.
