# Dead links that had been gone around still ended epochs

**Found by.** The simulated day, with dead links among 40 servers. Its tests passed by chance: neighbouring histories stood still for two steps and up to 6.9 s, where two steps and 5 s are promised.

**The causes.**

1. A detour went through whoever answered a probe first, even a resting server at a tenth of the speed. Records then queued there for over a second.
2. A detour expired after 10 s although it was in use, and messages waited for 1.3 s again.
3. A server reported a peer of its own group as silent once their direct link had been dead for three timeouts, even if the peer answered by another way. Each such pair ended an epoch, one after another.

**A first attempt** (16874faf) mended the first two, and excused the third only while a detour was in use. But two servers that exchange nothing never look for a detour, so one seed still ended three or four epochs.

**The fix.** A detour avoids resting servers unless no other helps, and lasts while it is answered. A server asks a peer behind a broken link in its group by any way, once a second, and reports it only if that brings no answer either.

| Seconds beyond two steps | No mend | The first attempt | Now |
|---|---|---|---|
| Two labs at 30 s, seed 3 | 6.9 | 0.6 | 0.6 |
| Scattered at 15 s, seed 2 | 6.3 | 5.2 | 0.5 |
| Scattered at 30 s, seed 2 | 3.3 | 5.6 | 0.4 |
| The worst of the other scattered cuts | 2.2 | 3.1 | 2.8 |

The first two columns had seeds 1 to 8, and the last 1 to 6. In its worst seed a lab is left out for its stalling links.

**The cost.** A probe a second for each broken link in a group. A pool of up to 32 servers is one group, and sends none.

**The tests.** `simulator_dead_links_*`.
