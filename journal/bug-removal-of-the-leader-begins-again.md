# The removal of the leader began again under its successor

**Found by.** The simulator.

**How it showed.** In one seed the leader was still a member 150 s after the order to remove it, where recent steps stayed for 45 s.

**The cause.** A removal waits until the server's recent steps have expired. The leader did that, and handed over. Its successor made its first plan before the order
had reached it, and gave the old leader slices again. So the whole wait began anew.

**The fix.** A leader that has handed over in order to leave says so in its answers for eight suspicion timeouts. For that long the next leader gives it no slices.

**The test.** `driftwell_sim --staged removed-leader`.

**The cost.** A new field in the servers' answers.
