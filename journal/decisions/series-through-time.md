# Series through time

Nearly every figure of a paper is a quantity against time. A client that replayed each step by itself paid 1.6 s a frame beside a step of 0.053 s, since every replay copies its start, takes inventories and changes the cluster configuration.

## One replay for many frames

| Option | Verdict |
|---|---|
| The replay computes the query itself at each step | Not built. `centres`, `bound` and `groups` take several rounds of scans, and the step would have to wait for them |
| A replay with a cursor that its reader moves | Not built. Each move changes the configuration, and a replay is known by its last step |
| **A replay that keeps its log** (`Replay.first_frame`) | Chosen. It is the window of recent steps that every run has, and took some 40 lines in `src/cluster` |

Such a *stretch* has 100 steps in a large run and up to 2,000 in a small one. The next starts from its end. If the disks have no room, or a frame is lost or has a wrong digest, the length is halved.
At length 0 it is an ordinary replay, with all of that one's care. A stretch may run backward, so rows arrive in any order.

## Where a series lives

A row is a pure function, so only the order must be durable. We kept orders out of the cluster configuration: 10,000 IDs take 140 kB as text, and the whole configuration goes to every server with each change.
An order's states are totally ordered, so a majority's files and comparisons between random pairs are enough. A pool without series makes one such call when a server starts, and none after that.

Nobody assigns the work. If the leader did, all series would load one server, and stop with each election. A hash ranks the servers, and each asks those before it whether they are there.

Live steps are read without pins. A pin for each step would be a change of the configuration for each step, and a token may have only 16 brief pins in a large run. A step that goes meanwhile only makes the scan fail, and is replayed.

## What it costs

[The guide](../../bench/records/timings.md#series-and-catalogues) has the figures. A series marks its scans as passing, so a holder steps one unsorted copy of each slice forward through its log.
At first there was only one such copy. Of two series, the one that was a step behind then had every step sorted, which took 32% as much CPU time as the steps, and cost two overloaded servers 30% of their pace.
With several copies, the same profile shows no sorting. What a live series costs a server with no spare core has not been measured since.

A large cutout is fetched in several scans, and only the first had its frame completed. So 800,000 particles with a cut on `pm_l` gave a 503, "the pieces of the answer do not add up". Selections by group needed the same step, and now all scans have it.
