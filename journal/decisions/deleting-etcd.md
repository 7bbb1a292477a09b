# Deleting etcd

etcd decided nothing, so it is gone. The consensus is our own, because no engine that we found meets the pool's two requirements.

## The problem

The leader wrote each stored step to etcd, and then appended it to the members' logs. Only the second write counted: the interface to etcd
could not even read. So etcd could delay or stop a commit, and do nothing else.

| What it cost | In release 0.5.0 |
|---|---|
| Code | 1,247 lines of the product and 385 of tests. It was the only user of gRPC |
| Bugs | [A healthy pool that committed nothing](../bugs/closed/leader-without-etcd.md), [a port that revoked labs could use](../bugs/closed/strangers-reach-etcd.md), and [an overrun of `--disk`](../bugs/closed/folder-outgrows-its-limit.md) |
| Each voter | 44 MB of memory, and 123 MB of disk |
| Every server | 80 MB of its `--disk`, two open ports, and a program of 21 MB |

## Why no existing engine fits

The pool has two requirements. It advances only with a majority of *all* its members, of which there are 600. And a server that comes back on an
old or empty disk must not undo a commit. Raft believes its disk after a restart. Five voters are no majority of 600, and 600 voters would need 599 links
at the leader. So our quorum, our catching up and `trust-disks` would stay, whichever engine we chose.

| Choice | What we found |
|---|---|
| Put etcd in charge | With one member on an old disk, it [lost an acknowledged write](disposable-etcd.md) in 6 of 6 trials. [The last attempt](the-unfinished-redesign.md) changed 325 files, failed nine tests, and made 74 commits against 103 |
| NuRaft | It has its own threads and clock, which the simulator cannot drive. We found no package of it |
| braft | It needs brpc, and we found no package of it |
| Canonical's or cowsql's raft | It fits best, since `raft_step` takes events and returns effects. But Debian 12 has 0.15.0, which is older than that call, and a lost quorum is mended by hand with all servers stopped |
| **Delete etcd** | Chosen. No rule of safety changes, since none relied on etcd |

The three libraries were judged by reading, and none was built. The price of our choice is that we must test the consensus ourselves.

## What it gained

`bench/leader_gap.py OLD NEW` runs 2,000 particles on three local servers, and kills the leader at step 100. The two programs took turns, five times each, on four
cores of a busy virtual machine. The old one was the release build of eb82e7a, and the new one was less optimised above the physics. All ten runs ended in the same digest.

| | With etcd | Without |
|---|---|---|
| Longest gap after the leader's death, s | 0.21, 0.29, **1.13**, 1.17, 1.33 | 0.05, 0.13, **0.13**, 0.23, 0.33 |
| Time to step 0, s | 1.04, 1.28, **2.25**, 2.39, 4.82 | 0.61, 0.65, **0.68**, 0.68, 1.06 |

We had expected about 1.2 s from every run with etcd, as in an earlier trial of three runs. Two of five were as quick as without it. Probably the dead server
did not lead etcd too in those, so that etcd held no election of its own. No large pool was measured.

## What stayed

- **The voters,** as [the order of succession](../../docs/internals/protocol.md#the-order-of-succession). Without them a slow or absent server could be first in line. A voter that restarts
  quickly now keeps its place, and one that is absent loses it even if nobody can take it.
- **The HTTP port,** three above the first. Moving it down would have broken every stored URL and firewall rule.
- **The store's least room** of 150 MB under a small `--disk`, since the spare file alone would use up a limit of 17 MB.

The campaigns' faults of etcd now strike servers: one voter is killed, all are killed at once, and the leader and its successor are paused in turn.
The simulator no longer draws random numbers for etcd, so every seed plays out differently than before.

## The code for old programs

The wire version rose to 13, so no older server can join, and the code that only served them went too.

| What went | What is left for stored data |
|---|---|
| Two maps of a replay's waiting tokens, which were written beside the list | `catalog/upgrade.cpp` turns them into the list when the log is read. It also turns the kept steps of 0.1 into holds |
| A replay's `allowed_ms` | Nothing |
| `follows_whole_orders`, which excused an old leader's reading of a newer order | A server with no checked past still accepts such runs, and a run that a server already knows is not checked again |
| Guessing an answer's history epoch from its commits | The log gets one when it is read |
| Accepting a revocation's receipt from a server that does not say who it is | Nothing |

One case is given up. A server of 0.2 or 0.3 that missed a replacement, and stayed away until after the upgrade, may refuse what the old leader made of it.
[The changelog](../../CHANGELOG.md) therefore asks that all members of such a pool catch up first.
