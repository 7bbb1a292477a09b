# A snapshot that was written again was listed before it had its copies

**Found by.** It was seen in trials by hand, and an independent tester (a model) showed the harm.

**How it showed.** The snapshot was listed as whole, with `pending` false, while some files had one copy. Killing one holder then put it among `missing_steps`.

**The cause.** The copies were left to the next search for losses, ten seconds later, and `pending` knew nothing of snapshots that are written again.

**The fix.** The leader has the files copied as soon as they are written. A note names the runs that are being mended, and keeps `pending` true until then. It ends if writing fails for a reason that the alert gives.

**The test.** `test_a_snapshot_that_is_written_again_is_pending_until_it_has_its_copies` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** `driftwell run` also waits for such snapshots before it ends.
