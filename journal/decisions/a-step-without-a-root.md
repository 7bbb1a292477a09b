# A step without a root

A step had three rounds through the leader. It now has one exchange between groups of servers, and everything else is settled
between near servers. No digest changed.

## The problem

On 600 machines a server computed for 0.45 s of a 1.12 s step. A design study counted 23 dependent hops in a step, 17 of them
between labs: one round up and down the relay tree to count migrants, one to find the buckets that a cut runs through, and one
for the top of the tree. Each waited for the slowest server, and in the last the relays computed for 0.1 s in series. On
8-core machines 20 ms apart, three quarters of a step was waiting.

The study's model of 600 servers in labs 20 to 40 ms apart gave these steps, each change added to those above it.

| | Step, s |
|---|---|
| The first release | 1.29 |
| Migration and bucket borders between neighbours | 1.06 |
| Records only in idle time | 0.98 |
| The top of the tree with no root | 0.86 |
| Building before the migrants come | 0.84 |
| Pushing cells by the last step's requests | 0.82 |

We built the first three. A far field from the step before would have gained 5% more, but loses exact reversibility.

## Who may send migrants

A receiver must know when it has all of its migrants.

| Option | Verdict |
|---|---|
| Expect whoever sent last time | The study found 520 to 730 new pairs in every step at 600 servers |
| Each server names its receivers under the next plan, with its summaries | The next plan would have to be out a step sooner, so the balancer would react a step later |
| Each server publishes the slices of the *current* plan that its particles can reach | Chosen. Everyone maps that onto the next plan, whatever it moves |

The reach is each bucket's box, widened by 1.25 times what the slice's fastest particle covers in a step. We left out a term
for the kick: it matters only in the first steps of a cold start, where a miss costs one more round. In the simulator, with a
merger of 12M particles on 600 servers, a server wrote to 22 others on average and 40 at most, and no migrant was unforeseen
in nine steps.

The study kept the old rounds as a fallback. We needed none. A step without a forecast is just a step in which every migrant is
unforeseen, so one mechanism serves the first step, a new worker and a wrong guess. The leader's check of memory became an offer
and a request between the two servers.

## Buckets that a cut runs through

One message to each neighbour on the curve is exact if every stretch of the curve holds more than a bucket. The study flagged a
step with a shorter stretch, and took the old way. Then no small test would ever have run the new code. So a server writes past
thin stretches, as far as the first thick one, and small and large worlds take the same path.

Our first version also wrote to the owners of empty ranges. With 30 particles on 80 servers that made 930 messages a step. Ranges
that nothing can reach are now left out. A run with under 4,096 particles a server still has every owner write to all others.

## The top of the tree

The study had three hops: to the group, from one member to the gateway of each other group, and round that group. We send from
every member to its counterpart in each other group. That is as many messages for each server, one hop fewer, and each copy is
pruned for one receiver and not for a whole group. It costs more bytes between labs, since each member gets its own copy. The
receiver's targets travel with the summaries that go the other way, so they are two steps old, and what they miss is fetched.

A server now learns that all have finished the last force pass only after it has built its next tree. So it keeps two trees.

## Measured

The parts share one exchange, so they were built and measured together, and we have no figure for each alone.

| | Before | After |
|---|---|---|
| 4 one-core servers of 250,000 particles on one busy machine, 20 to 40 ms apart: mean step, one run each | 232 ms | 189 ms |
| Of that, waiting for the top | 64 ms | 24 ms |
| Waiting for migrants and borders | 48 ms | 48 ms |
| 80 one-core virtual machines, 300 s of the working day: mean step over the ideal one | 5.01 | 3.97 |

The last row compares the first release with a build that also had a new query engine, balancer and network layer.

On those 80 machines the wait for migrants is now the largest, at 0.35 to 0.5 s. That is where the others wait for the slowest
server, which must build its own tree afterwards in any case. So building before the migrants come would take little off the
step, as the model says, and we left it out. What makes that server slow is in [when to send records](when-to-send-records.md).

## What went wrong

A run whose particle left the grid hung. The failed server stopped everything, and so never sent the records of the step before,
which had to commit. A server that has failed now still sends its records and serves its last tree.
