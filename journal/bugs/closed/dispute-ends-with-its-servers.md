# A dispute was dropped when one of its servers had gone

**Found by.** A review of the code (by a model), which named it as a suspicion. A tester could not stage it on real processes.

**How it showed.** In the simulator, the subject of a dispute was removed, or its auditor restarted, before a third server had decided. No step was ever put in doubt.

**Cause.** The auditor forgot a dispute whose subject or run was gone. The leader's alert was only a text, from which nothing followed.

**Fix.** The auditor reports such a dispute without its subject. The alert stands for the open dispute, and outlasts leaders and runs. If nobody brings it up again, the steps of both servers are put in doubt and rechecked. A verdict against a server that has left bars its name.

**Test.** The situation `abandoned-dispute`. With the code of 0.6 it failed in four of the five seeds that were run.

**Cost.** A hostile member can now cause doubts and rechecks without a signed sample. The alert names it, and a revocation ends that.

**What went wrong on the way.** The situation first failed with the fix too, in two seeds of ten. There the leader was itself the third server, and decided before the situation had seen the dispute.
