# Many dead links between live servers stopped a large pool

**Found by.** The author of the patience in a run's first steps noted it as a limit. We then staged it in the simulated day.

**How it showed.** In a pool of 40, all links between two of three labs died. The run stood still for up to 12.5 s in its first steps, and for up to 11.4 s later.
With dead links scattered over all labs, one seed ended ten epochs a second, and was still doing so when the trial ended.

**Causes.** There were four, and all need a pool of several groups.

1. A forwarded probe was answered through the server that had brought it, but all other answers took the usual route. If that was dead, each end still heard the other's probes, so neither looked for a detour.
2. The way back through a detour with two forwarders could cross a dead link of the second one.
3. Few of a server's links lead to a third lab, so a random choice of forwarders seldom tried one in time.
4. A dead link inside a group ended each new epoch at once. But the leader kept taking both ends, which by reading it needed for their slices.

**Fix.** A forwarded probe is answered by the route that other answers take. Answers retrace a detour, and a server without a gateway prefers the way by which its peer's packets come.
In a large pool, each round of probes also tries a third lab. A link that was dead before an epoch opened does not by itself end that epoch.

**Tests.** `AProbeIsNotAnsweredByAWayThatOtherAnswersDoNotTake`, and the twelve tests `simulator_dead_links_*_after_*`. Their longest gap is two steps and 3.6 s, where a lab's fault may cost two steps and 5 s.
It was not tried on real processes.

**A wrong guess.** We had blamed the patience of the first steps. That only prolonged a wait which a detour should have ended. Mending the last three causes alone still left a gap of 22 s.

**Cost.** A silent peer in a large pool gets up to one more probe in each round. Servers of 0.6 answer and forward as before, so the fix is whole only once all are upgraded.
