# `remove` guessed which snapshots a dead server had

**Found by.** An independent tester of the operator's tools (a model), in four ways, in the first fixes after release 0.6.

**How it showed.** Twice `remove` gave up the last copy of a deleted run's snapshot without `--force`: when the other holder had a new disk, and when two dead holders had got their copies from a third server.
Twice it refused a dead server for no reason: after a snapshot had been taken away as the manual says, and after a run with a half-written snapshot had been deleted.

**The cause.** A listing cannot show what a silent server has. The leader inferred it from who had copied from whom, and from what looked incomplete. Nothing recorded which snapshots there should be.

**The fix.** The leader commits a census: how many of each run's snapshots are whole, taken away or can be written again, and a checksum of those that were taken away. Only a look at which every member answers lowers the count.
A silent server may go only if the others account for all of them.

**What failed.** The tester's advice was to note more pairs of servers. Any such relation misses a disk that was emptied, so we did not follow it. The older inferences remain for a pool from 0.6 that loses a server before its first census.
A tester of this fix (a model) then lost a last copy in two more ways. The count was one for the whole pool, so a new snapshot that a crashed leader had not counted hid a missing one. And a lone receipt still counted only between such pairs.
Both are mended (`SnapshotCensus`, and `test_an_heir_is_not_removed_with_a_file_that_the_other_holder_has_lost`). [Two needless refusals](remove-doubts-without-need.md) were mended later.

**The cost.** One more commit of metadata for each snapshot. After a forced removal has given a snapshot up, other dead servers need `--force` too until every member has answered once.

**The tests.** In `tests/cluster/test_last_copies_of_snapshots.py`: `test_an_heir_and_the_other_holder_are_not_both_removed_while_they_are_down`, `test_a_holder_with_a_new_disk_excuses_no_removal`,
`test_a_dead_holder_of_a_snapshot_that_was_taken_away_is_removed` and `test_a_snapshot_that_had_lost_a_file_before_holds_up_no_removal`.
