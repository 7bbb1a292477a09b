# etcd councils are thrown away, never repaired

A voter never reopens its data, and the servers' own journals are the witness that outlasts etcd. This no longer applies, since [etcd was deleted](deleting-etcd.md).

## The problem

The design study showed etcd 3.4 going back in time. A write reached members A and B, B restarted on an older copy of
its disk, and B and C then answered a linearizable read with the older value. A server cannot tell that its disk is old.
We must also go on when a majority of the servers holds only a minority of the voters, and replace voters by ourselves.

## Options

Weighed on paper, apart from the study's experiment.

| Option | Against |
|---|---|
| Restart voters on their data, and check etcd against the servers afterwards | The old member has voted by then |
| Wipe a restarted voter, then remove it and add it again as a learner | Needs an etcd quorum to do. A whole-pool outage, or two voters lost, needs a second mechanism, which founds a new cluster |
| Always found a new cluster | Two more ports, and some seconds of a second etcd on three machines |

We took the last, since the second needs it anyway. The leader names new voters in the charter. They start etcd in fresh
folders on the other of their two ports. The leader writes its epoch and the last commit there, and moves over. Steps
commit in the old council meanwhile, if it still has a quorum.

It follows that a leader must be electable with no etcd at all, so elections are a roll call of the servers. etcd
remains the point at which a step commits, and a second, independent fence against an old leader. It does not hold the
membership or the plan, which the starting design had put there.
