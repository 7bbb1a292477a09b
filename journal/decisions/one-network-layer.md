# One network layer

Steps, elections and queries each had their own way to reach a server and to tell whether it was alive. They now share one.

## The problem

Each failure at scale had added a mechanism, and the earlier ones had stayed. An independent review counted four heartbeat
protocols, six retry loops and four ways to build a tree. Queries ignored the routes of the cluster, and had a budget of links of
their own. Pools of up to 64 servers ran other code than larger ones, so most tests never touched what 600 servers run.

## What was built

[The manual](../../docs/internals/network.md) describes the result. The groups and gateways of [routes.md](routes.md) stayed as they
were. These choices were new. The alternatives were weighed on paper, and not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What shows that a peer is healthy? | Every packet echoes the peer's last stamp | Counting any packet that arrives | A link can fail in one direction. With echoes, all traffic proves round trips, and only one end of a watched link needs to ping |
| When is a detour taken? | Once a probe through it has been answered first | Switching to a random forwarder after a silence | The old way needed its own rules against dead forwarders and against detours that never ended |
| How is a newcomer reached? | By the way that its packet came | Sponsors that elections and trees know about | It is a matter of routing, so nothing above the overlay need know |
| Is a call built on the channel? | No, it has its own checks | One retransmission scheme for both | A cancelled request would stay in the stream, and a stream must be reset when either end restarts |
| Does a relay call those beneath a silent child? | No, the origin asks again | Going around, as small pools did | A server that is cut off would dial the whole pool. Queries ask other holders anyway |

The transport's own beats remain. They do not judge peers: they tell it when to replace a TCP connection that has stalled. The
reports of a step still go up the plan's relay tree on the channel, because they must not tolerate a silent server.

## What went wrong

- Destroying a call's handle sent the cancellation at once. When a simulated server crashed, its handles were destroyed while
  the simulator was clearing that server's timers, and 39 seeds of 400 failed. The cancellation now leaves at the next tick.
- A link remembered its silence from the time when its peer was away. The peer was then reported the moment that it rejoined,
  and 7 drills of 8 with 80 servers failed. Silence now counts only while the link is being probed.
- A probe that tried out a route carried a stamp at first. On paper, the peer's other packets then echo it, and the broken
  route seems sound. Such probes have no stamp.
- In one drill a relay took 4.5 s to answer a prepare round, while a lab beneath it was fading. We did not find which of its
  calls it waited for. The first round of an election now has a deadline of 1.25 timeouts, and a callee whose response was
  lost now probes its own route back.
- Among 600 simulated servers, one had 133 peers after its lab was cut off twice, where the limit is 128. The links that
  elections open now count toward the same budget as all others. That was not enough. In two more drills of 600, of the three
  faults of the leader's lab, one passed, and in the other a server had 131, 138 and 193 peers. [The cause](../bugs/closed/too-many-peers-after-a-labs-failure.md) was found later. Two
  paths still open links outside the budget: a packet's second forwarder, and a packet for a server that is not working.
