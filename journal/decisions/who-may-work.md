# Who may work

Servers and labs are judged by the delays that they cause. One table says who is left out, and a probation decides when they return.

## The problem

On 80 virtual machines, a lab of two that lost half its packets for 40 s caused gaps of 32 and 11 s. TCP hides lost packets, so
the lab's servers still answered now and then. Each epoch blamed one server, took it back when it answered, and stalled again.

Four mechanisms decided who was left out: one for silent servers, one for broken links, one for
[fading labs](fading-labs.md), and one for the leader's own lab. All waited for a long silence, and none could see a link that was
merely slow.

## What was built

[The manual](../../docs/internals/protocol.md#who-may-work) has the rules. Three ideas replace the four mechanisms.

- **Servers report early, and the leader decides.** A report goes out after a third of the timeout, so the leader has the whole
  picture when an epoch must end. It no longer waits to gather more.
- **Relieve a party once it has cost as much as a recovery would.** The loss is then at most about twice that of the best choice.
- **Test the links without giving them work.** A back-off alone lets a lossy lab hurt again after each rest.

We weighed two other signals on paper. TCP's own count of retransmissions shows loss, but not whether it matters, nor a full
uplink. One-way delays from timestamps need no extra packets, but suffer from clocks that run at different rates.

## Measured

The simulator's drill, in seconds beyond two steps. The bound that we aimed at is 3 s for a lab, and 2 s for the leader. The 15
servers are from shortly before the last change below. The 80 and the 600 are older, from before the step lost its global rounds.

| Fault | 15 servers, 20 seeds: median, worst | 80 servers, 8 seeds | 600 servers, worst of 1 or 2 seeds |
|---|---|---|---|
| A worker hangs | 1.1, 1.5 | 0.9, 1.4 | 2.9 |
| The leader loses power | 1.3, 1.7 | 1.2, 1.7 | 3.0 |
| A lab is cut off | 1.1, 1.8 | 1.0, 1.3 | 1.0 |
| A lab is cut off in one direction | 0.9, 1.4 | 1.1, 1.7 | 2.9 |
| A lab fades | | 0.9, 2.7 | 2.2 |
| A lab loses 10 to 50% of its packets | about 1, 1.5 | about 1, 2.5 | 0.9 |
| The leader's lab is cut off | 1.2, 1.7 | 1.9, 2.3 | 3.7 |
| The leader's lab fades | | 1.4, 3.2 | 2.0 |
| The leader's lab loses packets | about 1, 1.9 | about 2, 3.0 | 3.0 |

With 600 servers the timeout alone is 2.25 s, so the bound for the leader is missed. A hung worker costs the timeout and about one
step, which is more than two steps whenever a step is shorter than the timeout. In one of the two seeds with 600 servers, the
leader's lossy lab was not back within 25 s of the end of its losses. In two later drills it was, after 10.5 and 23.2 s.

On real processes, ten servers in five labs ran on four shared cores, and nftables dropped 10, 30 or 50% of one lab's packets. In six
trials the longest gap had a median of 1.3 s and a maximum of 1.9 s, with steps of 0.05 s. Each trial cost one epoch, and each named the
right lab. Beside it, on the same four cores of a machine with a load of about 70, another ten servers made 1,000 steps without
a false alarm. None of this has been tried on separate machines.

## What went wrong

- **A leader in a lossy lab blamed everyone else.** We first required accusations from two other labs before it could blame its own.
  Those are the very reports that do not arrive. It relieved one lab after another, and gaps reached 41 s.
- **It then blamed single servers,** because as the root of the tree it has most of its lab's links, and a lab counted only if several
  machines were involved. The leader's own machine now counts for its lab. That brought the worst gap from 12.4 to 5.5 s.
- **Relieving only a lab's accused servers** left the others to stall the next epoch. The whole lab now goes, up to a third of the pool.
- **A fixed minimum term** after a transfer of the lead cost 10.7 s, when the new leader's lab failed within it. The first two
  transfers are now free.
- **One dead link got a healthy server relieved** in most drills, although a detour had made it harmless. Steps are often a little
  late, and then every broken link was reported. A single one no longer is.
- **The budget for false alarms was off by two.** One is tolerated in each period, and one more makes up for the timeout's shrinking.
  A model of the hiccups of 64 virtual machines lost 1.06% of its time, so the period went from four minutes to seven.

## What remains

- A new leader does not inherit the table, except for the lab that handed over. It finds the others again from the links that servers
  name in its election.
- A lab whose uplink is merely too small passes its probation, and is kept out only by the growing rest.
- A dead link between the leader and etcd's own leader still costs up to 5 s, since etcd does not use the overlay.
