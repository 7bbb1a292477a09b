# A snapshot was given up while only an absent server had its digest

**Found by.** A model, by reading [the same fault of series](absent-digest-failed-a-series.md).

**How it showed.** Two servers had lost their files of digests, and the third was down. An overdue snapshot that had to be replayed was skipped, with "no server has its digest".

**The cause.** A digest counted as lost once a majority had answered without it.

**The fix.** The snapshot waits until the digest is found or every member has answered. The cost is that the run's later snapshots wait with an overdue one, until the absent server returns or is removed.

**The test.** `test_an_overdue_snapshot_waits_for_the_only_server_with_its_digest`.
