# A server that knew steps which `trust-disks` had given up was never taken back

**Found by.** A reading of the code. The simulator then showed it.

**How it showed.** One server alone knows steps 9 to 58. The operator vouches for the other disks, and ends the run at step 20. When that server returns, it stays out for good, and the pool has a voter and a copy fewer.

**The cause.** Its answers to every poll brought commits beyond the run's last step. Those look forged, so the whole answer was dropped.

**The fix.** The operator's word covers those commits. If they are refused, the answer of a server that has missed the last `trust-disks` counts without them. The server drops the commits that the pool lacks with the first
append that tells it of that order, and logs which they were. The alert about its return stays. A server that knows a signed order which the pool lacks still stays out, and keeps everything.

**The test.** The simulator's `ended-before-given-up-steps`. Without the fix, all of its first 20 seeds failed.

**The cost.** A server that joins an advancing run drops its given-up commits, and the run computes those steps again, with the same bits. One that returns in an election, as to a paused or stopped run, still brings them back
if they are not refused. They were once shown to clients, so the run then goes forward to them.
