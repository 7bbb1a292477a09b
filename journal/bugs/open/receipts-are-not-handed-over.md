# After snapshots were taken away, removing a dead server can need `--force`, and new disks bring them back

**Found by.** An independent tester of the operator's tools (a model), at a412eb5d.

**How it shows.** Servers died and were replaced one at a time, and a later removal was refused for the sake of a deleted run's snapshot that had been taken away (P70). A living run's were written again once its disks had been replaced (P368). Each showed in two of two trials. Nothing was lost.

**The likely cause,** by reading. Receipts without files are neither handed over nor repaired.

**What was tried.** No fix, for lack of time. No test shows it yet.
