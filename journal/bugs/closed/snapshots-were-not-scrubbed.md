# Rot in a snapshot's file was found only after a day

**Found by.** An independent tester of damaged files (a model).

**How it showed.** A flipped bit in a file of slices was found at once. One in a snapshot's file was not repaired in 780 s.

**The cause.** A listing read a file again only after 24 hours, and then for half a second at a time.

**The fix.** Each server has a thread that reads all of its files of snapshots, those of deleted runs too. It reads for at most a tenth of the time, and rests half a minute between two rounds. The next listing shows what it has found.

**The test.** `test_rot_that_nobody_reads_is_found_and_repaired` in tests/cluster/test_snapshots_stay_safe.py.

**The cost.** That reading. A round takes ten times as long as reading the files once.
