# Followers are scattered but few, and the leader always has 16 children

Both choices keep each server's peers flat as the pool grows.

## Followers

With one follower for all of a server's slices, a failure would double one server's work, and so the step. With a
different one for each of eight slices it adds an eighth, and new copies are made by eight pairs at once. That is
RAMCloud's scattering. Against it, every distinct pair of holders is a connection to keep warm, and one more way for two
failures to hit one slice (the argument of the Copysets paper). So a slice prefers a follower that is already a partner
of its owner, and a follower is replaced only by a much better one. In the model (see [balancing](balancing.md)) no
server exchanges copies with more than 12 others in a pool of 64, 600 or 1,000.

Sixteen slices a server would halve the cost of an absence, but double those peers and the records written each step. It
was not tried.

Comparing every server for every slice would be 8 million trials for the first plan of 1,000 servers. A slice looks at
its owner's partners, the idlest few and 32 at random, and at everyone only if none of those will do.

## The relay tree

A fan-out of 32 would reach 1,000 servers in two levels. But a relay merges and prunes the top of the gravity tree for
each child in turn while the step waits, and an even tree of two levels gives the leader 10 children at 100
servers and 32 at 1,000. So the leader gets 16 in any pool of more than 25, and a third level appears at a few hundred
servers. Subtrees are runs of the curve, so that what is pruned for them is small, and they end where labs do, so that
with up to 16 labs a message crosses between labs once, and with more, twice. This was reasoned, not measured against
other shapes.

A new parent is a new link, so labs that were under one relay stay together, and relays keep their levels under a new
leader. In the model of 600 servers, losing the leader gives 31 servers a new parent. Before relays kept their levels, it
gave 245.

## The time to plan

Observing a step and revising the plan takes 3 ms for 64 servers and 21 ms for 1,000, on a shared
32-core AMD EPYC virtual machine. It overlaps the step before. Profiles are limited to 60,000 pieces in all.
