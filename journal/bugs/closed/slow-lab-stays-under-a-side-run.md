# A slow lab was never left out while only runs with a share advanced

**Found by.** An independent tester of the core (a model).

**How it showed.** One lab of four got 300 ms on each link. In 60 s a run with a share made 63 steps, where its calm pace gives 350, and nobody was left out. Without the share the lab was left out, and the run made 185.

**Cause.** Only the active run had a pace. Links, stragglers and the leader's own speed were judged only while it advanced.

**Fix.** Every server now follows the pace of every run (`PoolPace`). While the active run rests, all side runs set the pool's pace, and the same rules apply to them.
Each stint watches for stragglers by itself, and needs a CPU probe as proof, since other work slows a side run easily. Nobody is relieved for delays whose memory or only copy a side run needs.

**Tests.** The situations `slow-lab-under-a-side-run`, `straggler-under-a-side-run` and `slow-leader-under-a-side-run`, each with a planted bug.
The first drafts of two of them failed with the fix, and were changed. The first bounded the sum of 20 steps, but the lab is rightly tried again, so it now bounds the median of 60.
The second bounded the pace, but a simulated job takes as long without particles. It now picks a server with particles, and requires that its step is taken from it.

**On real processes.** In two trials of the tester's script the run made 188 and 132 steps. Only the second saw the lab left out, so the first still counts as a failure.
Three more trials overloaded their cores, and two of them passed. Stragglers and slow leaders were tried only in the simulator.

**Two more causes,** which the simulator lacks since it has no TCP. In four more trials the lab was left out, came back after 4 s, and then stayed. The run made 167 to 176 steps, with gaps of up to 8 s.

1. Probation looked only for links that stall, and an idle link that is merely slow does not. Now a server also stays out while the leader's own link to it takes about 150 ms more than its shortest round trip.
2. A longer round trip looks like a full queue. So a sound server that mostly sent to the slow lab called its own link busy. With the lab's two that made three of eight, and nobody is relieved while over a third are busy.
   Now queues that all lead to one lab are not a server's own, if its way to another lab is free. The leader's log showed this after the lab's return. It would also explain the trials that never left the lab out.

With both, the lab stayed out in four trials of four, and the run made 346 to 348 steps with gaps of at most 1.2 s. The tests are `ALabWhoseRoundTripsStayLongDoesNotPassItsProbation` and `queueing_delay_test.cpp`.
The kernel forgets the shorter round trip after five minutes, and a new connection never knew it. The lab then returns as one that is simply far away. In a large pool the leader may have no link to it either.

**Cost.** On an overloaded machine, side runs now meet false reliefs, as the active run does. While the active run advances, it alone still sets the pace.
A limit of `ProgressWatch` that has been raised still falls only when the active run advances.
