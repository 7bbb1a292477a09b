# What broke beyond 256 machines

Large pools stalled on a few broken links, and on servers that talked to hundreds. Three fixes helped, and [a fourth](routes.md) ended it.

## How we knew

Everything had passed on 64 virtual machines, and with 1,000 servers in the simulator, where links are free. The first
run on 260 machines committed nothing in 55 s. Two machines could not reach dozens of their peers. Each epoch waited
10 to 15 s for one of them, left it out for a few seconds, and then met the other.

## What we tried, in order

| Change | Result |
|---|---|
| Gather the complaints for half a patience, and blame the few servers that they share. Before, the first complaint decided, though a broken server also accuses the healthy | On 324 machines the right servers were named, but new ones kept turning up, until there were eleven |
| Leave a server out for longer in a larger pool. Stop one that is left out from greeting every member in turn | We had guessed bad machines. But the broken links all healed within two minutes of stopping our servers, and an affected machine was idle with 819 sockets. This network fails new connections once a machine has about 260 peers, and our own greetings and soundings had taken them there |
| The same, on 600 machines | 4 steps in 200 s. Each epoch found one or two more servers with 1 to 13 broken links, at 10 to 19 s a time. Among some 20,000 links, finding them one epoch at a time does not end |
| Go round a silent link through a third server, with no new epoch | 3 steps in 66 s. One server had 277 links, 76 detours, and no room for more |
| Publish wide outer cells more finely, so that fewer servers must ask for them ([top-of-the-tree.md](top-of-the-tree.md)), and close a link after 40 s without packets instead of 5 minutes | The run advances. Steps with no trouble take 1.5 to 2.6 s, and the others up to 16 s |

The first version of the detours failed 48 of 600 simulator seeds. A server kept a route through a dead go-between, and
used it for its requests to resend. Now an answer goes back the way that its question came.

## What was left

In one process, with shrunken buckets, the busiest of 600 servers had 83 peers. On real machines it had 83 in the first steps,
and then more in every step, up to 310. We guessed at a few servers in the outer halo. It was the balancer, which was
[shattering every domain](balancing-large-pools.md). And the stalls came from first contacts more than from their number:
[routes.md](routes.md) goes on from here.
