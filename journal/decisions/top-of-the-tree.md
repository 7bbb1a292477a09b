# Sharing the top of the tree

Two relay rounds, the first hidden behind building the tree, let cuts fall anywhere; about 50 cells a server keep peers few.

The two rounds have since been replaced: see [a step without a root](a-step-without-a-root.md). The choice of cells stands.

## Buckets that a cut runs through

The tree must not depend on the cuts, and a server cannot tell alone whether a box at its edge is a bucket: that depends on
its neighbour's count. We weighed three ways, on paper.

| Way | Why not, or why |
|---|---|
| One round, and a second only if some bucket is cut | Among 600 cuts one nearly always is, even if they are aimed, and then everyone waits with nothing to do |
| Send the doubtful particles up the relay tree | About 60 kB from each server in every step, all through the relays |
| Always count first | Chosen. The counts leave right after the sort, and the other buckets are built while they travel |

So the balancer need not aim its cuts, and there is one path through the code, which every test takes.

## How much to send up

A cell that is not in the shared top must be fetched from its owner, which makes that owner a peer. `bench/force_bench.cpp`
runs many servers in one process. With a merger of 80M on 256 servers, in an early version:

| A server's nodes hold at most | Servers asked in the first requests | Bytes down to a server | Through the root |
|---|---|---|---|
| 1/16 of its particles | 61 to 68 | 125 kB | 2.1 MB |
| 1/48 | 41 | 176 kB | 4.3 MB |

We took 1/32. Far more came from the walk itself. A tolerance near zero at the top of the tree (see
[force-accuracy.md](force-accuracy.md)) had made lanes open cells all over the world. Widening the angle for targets above
the buckets from 0.6 to 0.75 took the mean at 200 servers from 62 peers to 52, and raised the worst error by 3%.

Moments are rounded as part of the physics, quadrupoles to 16 bits and sizes to 21, which saves 13 of a cell's 42 bytes.

## At full size

Two billion particles do not fit in one machine. To keep about the real number of buckets in a domain, we built with buckets
of 256 and shrank the domains to match.

Wide, thin cells in the outskirts draw crowds: every server of the dense cores opens them. So a server sends finer nodes
where many others are near, which it can tell from the cuts. The first try (commit 62c31e8) looked 2.7 radii around a node,
from the opening angle. At 1,000 servers it took the most peers from 112 to 110, and we removed it. Then one of 260 real
machines had 247 peers. The idea had been right and the distance too short, since the tolerance opens cells from farther
than the angle does. It now looks 4 radii around, and splits a node with more than 16 servers there, which [later became 4](../trials/packets-of-a-step.md).

| Servers | Particles each | Peers without it: mean, 99th percentile, most | With it | Down to a server | In and out of the root |
|---|---|---|---|---|---|
| 260 | 100,000 | 50, 169, 182 | 29, 63, 68 | 105 kB | 2.9 MB, with 9 branches |
| 600 | 40,000 | 32, 88, 94 | 26, 55, 83 | 105 kB | 7.0 MB, with 19 |
| 1,000 | 40,000 without, 30,000 with | 30, 84, 112 | 27, 63, 76 | 106 kB | 11.6 MB, with 32 |

That misses our aim of a few MB at the root. Nodes are never finer than buckets, so small shares remain bad: with the real
bucket size and 80,000 particles a server, the mean at 1,000 servers was 54 peers, but the most was 686.
