# The removal of the leader began again under its successor

**Replaced.** [A departure is now committed](../../decisions/committed-departures.md), which made the fix below needless.

**Found by.** The simulator.

**How it showed.** In one seed the leader was still a member 150 s after the order to remove it, where recent steps stayed for 45 s.

**The cause.** A removal waits until the server's recent steps have expired. The leader did that, and handed over. Its successor made its first plan before the order
had reached it, and gave the old leader slices again. So the whole wait began anew.

**The fix.** A leader that has handed over in order to leave says so in its answers for eight suspicion timeouts. For that long the next leader gives it no slices,
and does not count its memory. An independent tester of the first fix found the latter missing, so that the others exceeded `--memory`.

**The test.** `driftwell_sim --staged removed-leader`, and `tests/cluster/test_removal_of_the_leader.py`.

**The cost.** A new field in the servers' answers.
