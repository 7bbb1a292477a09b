# After a crash during a copy, new snapshots can have one copy for a minute

**Found by.** An independent tester of storage (a model), in two of two trials.

**How it showed.** One of three servers is killed while another fetches a snapshot's file from it. For 60 s, some files of new snapshots have one copy, and an alert wrongly blames a lack of room. It then mends itself.

**The cause.** `SnapshotHandover::add_copies` lets every failed heir rest, even if its source was at fault.

By reading, an heir also failed and rested if the interrupted writing had left it a file of the same name.

**The fix.** After a failed copy the leader lists the files. An heir is at fault only if it is silent, or if all that it was to fetch is still on offer.
An heir replaces its own file if it sees that the snapshot is whole with the offered one, and not with its own.

**The cost.** One more listing after each failed copy.

**The test.** `tests/cluster/test_crash_during_a_copy.py`. Without the fix it fails only in some runs.
