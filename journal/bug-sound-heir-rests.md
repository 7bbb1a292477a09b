# After a crash during a copy, new snapshots can have one copy for a minute (open)

**Found by.** An independent tester of storage (a model), in two of two trials.

**How it shows.** One of three servers is killed while another fetches a snapshot's file from it. For 60 s, some files of new snapshots have one copy, and an alert wrongly blames a lack of room. It then mends itself.

**The cause.** `SnapshotHandover::add_copies` lets every failed heir rest, even if its source was at fault.

**What was tried.** Nothing yet. An heir should rest only if its sources still answer.

**The test.** None.
