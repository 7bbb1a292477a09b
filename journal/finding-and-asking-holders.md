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
rebuilt twice. The other holder is asked when the first is silent, unable or busy.

## Silent or slow

A fixed timeout cannot serve both a 2 ms cutout and a slice that is being read from disk. Sending each task twice after a
delay doubles the work just when servers are busy. So a waiting caller sends probes, which the callee's loop answers at
once. Four unanswered probes, about 0.55 s, mean silence. A probe of a request that the callee does not know brings a
resend, which covers lost packets either way. Probes are counted and not timed, so a server that was itself paused blames
nobody.

At first probes went every 80 ms for as long as a call lasted. That was a wrong guess: on one-core machines a packet
costs about 0.3 ms, so under overload the waiting was itself a load. Now the first goes after 150 ms, and an answered one
buys 400 ms.

## Wide tasks

Up to 32 servers are asked directly. More are reached through the relay tree, with sums merged on the way back, and a
silent relay's servers are reached past it. `src/query/service_test.cpp` runs 300 services in one process, and smaller
pools with lost and repeated packets and with the root and relays cut off, and compares the bits with two servers'.

## Whole answers

Columnar formats need their counts first, and a status code cannot be taken back. So an answer is gathered whole before it
is sent: in memory up to 200,000 particles, and beyond that in a nameless file. Only the download of a whole step is sent
as it is gathered, and its reader checks the digest.
