# Guests: servers that are only lent

## The problem

An administrator's trial of 0.5 lent batch jobs to a pool. Three jobs that came and went, each with a clean SIGTERM, left a pool of three with "3 of 6", and no command could mend that.
Five that vanished together beside six permanent servers took every held step of a run from a file with them. Each removed name also left 480 bytes in the cluster configuration for good.

## The design

A guest is a member with one more field, which its lab signs. [`catalog/guests.h`](../../src/cluster/catalog/guests.h) lists the three rules that read it. These options were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where are guests listed? | Among the members, so that routes, keys, audits and queries need no second list. One filter in `quorum.cpp` keeps them out of every majority | A list of their own, which about fifty loops would have had to read too |
| Who backs up a guest's slices? | Always a permanent member. Guests back up others only if those lack the room or a second lab. The permanent disks thus store no more than they did without guests | Guests as equal backups of permanent owners. Every such copy of a kept step would be made again |
| What does repair make of a guest? | A server that is always leaving: a source, but no target and no copy | A rule of its own |
| When does an entry go? | When the guest has left, or after 40 s of silence. It is needed only while a guest that is cut off could still take a revoked token | Ten minutes, as in Ceph, which waits in order to spare copying. Here nothing is copied, and the entry would hold its lab's place |
| What stays? | One empty note for each lab, so that its revocation still marks the steps as unconfirmed. Also the bar of a guest that has failed an audit | The step after which each joined. So a faulty guest puts a whole run in doubt, and a recheck settles that |

A run needs permanent members on two machines. With one, promise 2 would hold, but no kept step could get its second copy. A guest refuses a folder in memory, where a sync means nothing.

The rules of the elections are unchanged. A guest is to them what a server that waits for its enrolment has always been: it follows an epoch and reports what it knows, and is never counted.
A guest that knew more than a cold start did is not taken for a forgotten member, since guests are forgotten on purpose.

The alert about the majority is computed by each server from its plan, and is not committed. A committed one would send the whole configuration to every server at each fault.

## A lab removes its own dead servers

Every server checks that each removal is signed, so the lab's key became a third kind of signer, beside operators and submitters. It is good for nothing else, and only for a server that is not running, since an old invitation is easily left lying about.
At first an expired invitation still signed. But it could then read the status, and have a server dial any address, long after it should be harmless. So it is refused, and a lab may need a new one.
To demote the dead server to a guest, by a new enrolment, looked simpler. But once that entry had expired, a server that had been away would have found no proof of the change.

## What the simulator found

Waves of ten guests ended the epoch almost every time, and had sound servers left out. That bug was older than guests: a newcomer could be made the relay of a server that had yet to hear of it, and so refused the very plan that would have introduced it.
A newcomer now relays only for other newcomers. A server that looked for its leader also asked guests that had gone, and now asks only permanent members.

## Measured

These are single runs of `bench/lending.py`, on a quiet virtual machine with 32 AMD EPYC cores.

| Trial | Result | Goal |
|---|---|---|
| `guests --particles 4e6`: eight guests join eight servers, each on one core | 171 steps a minute before. 194 in the first minute (1.13 times), and 246 in the second (1.44) | 1.7 times within a minute: **missed** |
| `upload`: `submit` of 4 million particles to 12 servers, three times each | 2.50 s, and 2.43 s with one of four labs frozen (0.97 times) | At most 1.2 times |

## Why doubling gained so little

**The trial was too small.** It left each server 250,000 particles, an eighth of what the design gives it. We repeated it at 6f5a030f with debug logs, once for each row.

| Particles, and who joins eight servers | Steps a minute before | Times that in the first minute | From 40 to 60 s | From 60 to 90 s |
|---|---|---|---|---|
| 4 million, eight guests | 210 | 0.96 | 1.01 | 1.09 |
| 4 million, nobody | 236 | 0.85 | 0.82 | 0.92 |
| **16 million, eight guests** | 43 | **1.79** | 2.03 | 2.06 |
| 16 million, nobody | 63 | 0.92 | 0.94 | 1.12 |

In the small pool the guests had their full share within 20 s, and all servers ended together. But with half the particles a member still sent 2.2 MB of cells in place of 2.4, to twice as many peers, and its CPU time fell only from 0.25 to 0.21 s.
The machine or the run also slowed by a tenth or more meanwhile, as the second row shows. `bench/lending.py` now has two million particles a server by default.

**The 1.79 is one run, and probably flatters us.** The same pool made 43 and 63 steps a minute in two runs, so that machine's speed wanders, and no doubling truly gives over 2. Against 63, the doubled pool's 88 steps would be only 1.4 times.

In the large pool the guests had 60% of their share after 15 steps, and all of it after 55. A small domain costs more for each particle, so its owner seems slow. We tried measuring a growing newcomer afresh, and crediting it for its idle time (73d6d34b).
In the balancer's model of eight and eight servers, over 24 seeds, the step went from 1.243 of the ideal to 1.245 and 1.258. With 40 and 40 it gained 1 to 3% on four seeds. We left it out.

**A guest that could not leave in time.** In one simulated run, a leaving guest stayed the backup of one slice for eight plans, since other copies had taken the budget for copying in each. It then missed its 18 s.
Each owner now replaces one leaving guest in every plan, whatever else it copies.
