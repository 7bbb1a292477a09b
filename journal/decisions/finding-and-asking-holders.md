# Finding a step's slices, and asking their holders

A census through the relay tree maps one whole version of a step; a task goes to one holder of each slice that it touches.

## The problem

The plan says who should hold a slice, not who does, and says nothing of an old step. After a failure several versions of
a step may exist, some partial, and two must never be mixed. No server may talk to all the others, packets get lost, and a
dead holder should cost a query under a second.

## The map

Storing the map with each commit would put 4,800 boxes a step through the protocol, for the one step in six that is asked
about, and it would be out of date after any repair. So it is made on demand from what the disks hold, and a version counts
only if its slices' tallies add up to the commit's. A server asks its parent and keeps the answer; one with no ancestor in
reach takes the census itself. Each share of a task comes back with the number of particles scanned, and those must add up
too.

The owner is always asked first. Spreading queries over both holders would halve a hot spot, but every slice would then be
rebuilt twice. The other holder is asked when the first is silent or unable, and
[sometimes](cheap-queries.md#rebuilding-slices) when it is busy.

## Silent or slow

A fixed timeout cannot serve both a 2 ms cutout and a slice that is being read from disk. Sending each task twice after a
delay doubles the work just when servers are busy. So a waiting caller sends probes, which the callee's loop answers at
once. Four unanswered probes, about 0.55 s, mean silence. A probe of a request that the callee does not know brings a
resend, which covers lost packets either way. Probes are counted and not timed, so a server that was itself paused blames
nobody.

At first probes went every 80 ms for as long as a call lasted. That was a wrong guess: on one-core machines a packet
costs about 0.3 ms, so under overload the waiting was itself a load. Now the first goes after 150 ms, and an answered one
buys 400 ms.

## Whom a server talks to

In a pool of up to 65 servers, a task for up to 32 of them goes to each directly. A wider one goes through the relay tree,
with sums merged on the way back, and a silent relay's servers are reached past it.

At first that rule held in a pool of any size, which was a mistake that reading found. Each cutout asks few servers, but
the next asks others. So a server that took many requests came to know the whole pool, as did the holder of a hot place,
and the leader, whom every server asked for the status. On 600 real machines a first contact can take seconds, and
connections fail beyond about 260 peers. The options were weighed by counting, and only the last was built:

| Way | Peers of a server, of 600 | Against it |
|---|---|---|
| Direct | Up to 599 | Most queries wait for a first contact |
| A grid of rows and columns, in two hops | 48 | 14,000 more links, which must be kept warm with no queries to do it |
| The relay tree alone | None beyond the step's | The leader would carry nearly every answer, about 9 MB/s at 20 queries a second |
| The tree, and links between the root's children (kept) | 15 more, for 16 servers | Up to five hops |

A link between two of the root's children is used only once it has carried a packet lately. Until then the request goes
through the root, and a greeting goes across, so no query waits for a first contact. Status and pins climb the tree too.

Two things may leave the tree. A bulk transfer goes straight to its holders, since it can wait and is dear to relay. And a
detour goes around a silent relay. Both stop at a limit on the peers of the last 40 s, 56 and 80, because a server that is
merely late with its own packets takes everyone for silent.

`src/query/service_test.cpp` runs 300 services in one process and counts their peers. It also runs smaller pools with lost
and repeated packets and with the root and relays cut off, and compares the bits with two servers'.

## Whole answers

Columnar formats need their counts first, and a status code cannot be taken back. So an answer is gathered whole before it
is sent: in memory up to 200,000 particles, and beyond that in a nameless file. Only the download of a whole step is sent
as it is gathered, and its reader checks the digest.
