# The audit barred sound servers in a large pool with small slices

**Found by.** An independent tester under load (a model).

**How it showed.** On 36 sound servers with 8,000 particles, one was barred at step 253, and every step was put in doubt. With `--audit-share 1`, false disputes came within 33 steps. Six servers had none. Release 0.6 has it too.

**The cause.** A server could get one bucket twice, and the second copy replaced the first.
It asks nobody early for a bucket that reaches over more than 16 ranges, so it asks for that one by name, from its first owner. But another owner, which was asked early for something else, adds the bucket to its reply.
If that reply came first, the walk began with it and fetched deeper cells into it. The reply by name then put a shallower copy in its place.
The sample for an audit is cut from the final tree, which thus lacked cells that the walk had used. The auditor could not finish the walk, and neither could the third server.

**The forces were right.** Both copies have the same cells to the bit, and a job that meets a stub waits for it, so the replacement could only cost a further request.
In 150 steps of the tester's run, each split anew among 36 simulated servers, we compared the accelerations and potentials with those of one server before any rounding to kicks. Without the fix, steps 31, 33 and 40 had failed audits and the same bits. With it, all 150 pass both checks.

**Wrong guesses.** The report suspected that the auditor walks otherwise than the server. We suspected hedged walks, and a sample that is drawn after the next sort has overwritten the forces.
A trace in the real pool settled it: the sample's writer stalled on its own server's tree. Random splits of plain haloes did not show the bug in over 300 passes, even with staged delays, since the first copy must also have grown beyond the prediction.

**The fix.** A cell keeps the first contents that come (`RemoteCells::attach`), so a tree only grows. The audit itself is unchanged.
We did not merge the two copies. That would spare a rare further request, but replies are read in parallel and could then meet in one cell.

**The tests.** `RemoteCells.ASecondCopyOfASharedBucketTakesNoCellAway` delivers the replies in that order. `TinySlices.GiveTheSameBitsAndPassEveryAudit` audits every walk of 36 simulated servers on the tester's input. Both fail without the fix.
