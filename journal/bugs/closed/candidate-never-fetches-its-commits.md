# A server that lacked many commits could stand for election for ever, and never fetch them

**Found by.** The simulator, in seeds 5 and 29 of its new situation `leader-dies-as-a-removal-ends`.

**How it showed.** A former leader was restarted after the others had made more commits than one piece holds. It was still not taken in 150 s later, while the run went on without it.

**The cause.** Such a server must [fetch its commits first](many-commits-in-one-append.md), which it does when the leader says so in answer to a join request, and only as a follower.
This one was first in line to stand for election, and began a pre-vote in the same tick as each join request. So every answer found it a candidate, and each lost pre-vote made it forget that it had heard a leader.

**The fix.** A candidate that has promised nothing yet gives up its campaign when a leader says that it lacks many commits. It then fetches them, and trusts that leader for as long as any follower would.
A campaign that stands on the operator's `trust-disks` goes on, since the operator waits for its outcome.

**The test.** The same situation, in which seed 5 failed without the fix. The two timers fall together in few seeds, and which ones may change with the code. The planted bug `candidate-fetches-no-commits` finds the first.

**The cost.** None.
