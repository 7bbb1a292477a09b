# etcd's members are thrown away, never repaired

A member never reopens its data, and the servers' own logs are the record that outlasts etcd.

## The problem

The design study showed etcd 3.4 going back in time. A write reached members A and B, B restarted on an older copy of
its disk, and B and C then answered a linearizable read with the older value. A server cannot tell that its disk is old.
A later trial repeated this with fsync on, three times of three. It also killed all members after a write and reopened each
with `--force-new-cluster`, and none of them had that write.

We must also go on when a majority of the servers holds only a minority of the voters, and replace voters by ourselves.

## Options

Weighed on paper, apart from those experiments.

| Option | Against |
|---|---|
| Restart voters on their data, and check etcd against the servers afterwards | The old member has voted by then |
| Always found a new cluster | A second port, and some seconds of a second etcd on each voter. The leader must be electable without etcd, so etcd decides nothing |
| Remove a lost voter, and add a new one as a learner | Needs an etcd quorum. A whole-pool outage needs a second mechanism, which founds a new cluster |

The first release always founded a new cluster, since the third option needs that anyway. Its elections were a roll call of the
servers, and etcd held one fenced register.

Now etcd decides who leads and what each change is, so one cluster has to outlive its leaders, and we take the third option.
The life of one cluster is a generation. The leader replaces a lost voter through etcd's own calls, and a restarted server
comes back as a new member on an empty folder. When etcd loses its quorum, one server [founds the next generation
alone](starting-etcd.md) from the servers' logs.
