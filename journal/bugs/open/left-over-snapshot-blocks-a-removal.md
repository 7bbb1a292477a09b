# Snapshot files that a leader's crash has left can make `remove` refuse

**Found by.** An independent tester of the operator's tools (a model), at a412eb5d.

**How it shows.** The leader of three servers was killed during a snapshot, the next one wrote it again, the run was deleted, and the first returned. In 2 of 11 trials a healthy server's removal was then refused, and an alert wrongly blamed a lack of room (P367). Nothing was lost.

**The likely cause,** by reading. Both layouts are whole, and `whole_snapshot` may take the abandoned one, whose files cannot be copied.

**What was tried.** No fix, for lack of time. No test shows it yet.
