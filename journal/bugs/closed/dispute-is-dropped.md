# A failed audit could be forgotten

**Found by.** A reading of the code. The simulator then showed it.

**How it showed.** A sample showed wrong forces, and yet nobody was barred and no step was called doubtful. That happened if the epoch ended before the verdict, if the leader or the third server died,
if one message was lost, or if another run had the pool by then. So the last steps of each turn of a run were never audited. A server that goes on flipping bits was caught later, but a rare flip was lost in silence.

**The cause.** Each stage of an audit was one datagram, which was sent once. The leader ignored it unless an epoch was computing steps with both servers in it, and the auditor knew only the physics of the active run.

**The fix.** The auditor keeps a dispute until it sees a verdict committed. It sends it to the leader every four suspicion timeouts, and in each new epoch. The leader asks another third server if the first has gone or is silent,
and a verdict that comes between two epochs begins the next. Samples are repeated with the physics of their own run. The leader also commits an alert as soon as it hears of a dispute, and the verdict ends that alert.
So the operator is told even if the auditor then dies with the only copy of the sample.

**The test.** The simulator's `disturbed-dispute`. Without the fix, 16 of its first 20 seeds failed.

**The cost.** One more change of the cluster configuration for each dispute. An auditor that is away from a verdict until after the pardon has the server barred once more.
