# The other servers could exceed `--memory` while one was leaving, barred or too slow

**Found by.** An independent review of the first fixes.

**How it showed.** Four servers had room for 5,000 particles each, and the run had 16,500. One was told to stop, and handed its particles over. The other three then computed steps with more particles than they had memory for, and went on so.

**The cause.** [The leader's check of memory](run-exceeds-memory.md) counted every server that was present, and only when an epoch opened. The balancer gives no particles to
a server that is leaving, barred, full or too slow, and raises the others' limits if the run does not fit in them.

**The fix.** The leader counts only the servers that may own particles, and does so all the time. If they lack the memory, it opens an epoch that takes no steps and says why. A leaving server's slices are then copied as those of a paused run are.
The run goes on as soon as there is memory again. The balancer gives slow servers work if the others lack the memory.

**The test.** `tests/cluster/test_memory_after_a_departure.py` and `Balancer.AVerySlowServerKeepsParticlesIfTheOthersLackTheMemory`.

**The cost.** In a pool whose memory is nearly full, the run waits when one server leaves or its disk fills, and a very slow server sets the pace.
