# A resume on fewer servers deleted an accepted series

**Found by.** Two independent testers, of storage and of the operator's tools (both models).

**How it showed.** Two of five local servers were killed, and a series was ordered. After a resume on just those two, it answered 404.

**The cause.** An order needs only a majority. The resume gathered steps and digests from the surplus folders, but no orders, and then removed those folders.

**The fix.** Every resume gives each server the latest state of each series that any folder has, and the latest record of deletions. A surplus folder stays if one of these files cannot be read. Rows that only surplus servers had are computed again.

**The test.** `tests/cluster/test_series_after_a_resume.py`.
