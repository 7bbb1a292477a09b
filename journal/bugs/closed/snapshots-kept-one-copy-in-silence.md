# Snapshots kept a single copy in silence when other labs were full

**Found by.** An independent tester of the operator's tools and one of the core (both models).

**How it showed.** With the only other lab full, about four in ten files had one copy and there was no alert. One new disk then broke 12 of a deleted run's 30 snapshots. In another pool, a roomy server that joined got no copies.

**The cause.** A copy went to another lab or nowhere. To bound the metadata, a server could also try only four heirs in its life, and a refusal counted as one.

**The fix.** A file that no other lab takes goes to another machine of its own lab, and an alert stands until another lab has it. Any number of heirs may be tried, and one that has taken nothing is not recorded.

**What we left.** The tester advised that `delete` refuse meanwhile. Commands must work on full disks, so it does not. If no second machine has room, a file still has one copy, and the alert says so.

**The cost.** Such a file ends with three copies.

**The test.** `test_a_file_that_no_other_lab_takes_is_copied_within_its_own_until_one_does` in `tests/cluster/test_snapshots_on_full_servers.py`.
