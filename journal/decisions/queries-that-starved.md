# Queries that starved

On the local working day of release 0.7, 7 to 8% of first tries timed out or were cut off, and up to 2% of the queries were never answered. Now first tries fail at dead and paused servers, and hardly anywhere else.

## The causes

| What was seen | Cause | How we know | Change |
|---|---|---|---|
| Most failed first tries | The day's researchers choose servers at random, dead ones too | On eight servers, 39 of 50 were at the one that had been killed | None. They cost no time |
| Large cutouts got no answer in 30 s | Bulk work was never overdue, so it moved only in the step's waits, or at a fortieth of a core | All 11 unanswered queries of that day were large cutouts. Their pieces cost 10 ms and queued for up to 6 s | They can be overdue, and their thread has the priority of wide work |
| They were also sent slowly | A byte was charged 10 ns, so 110 MB cost a token more than it can save up | The HTTP thread took 2 ns a byte | The price is measured, and 10 ns is its ceiling |
| `centres` took 6 s at the median | Each round, and each piece of the front server's work, was held back for a second of its own | The logs are full of pieces that cost 3 ms and queued for 1.0 s | A task says how long its client has waited |
| Half of a burst of pictures failed | Scans were charged to the bucket of answers too, but answers not to that of scans. So while scans used their share, finished scans could not be turned into pictures | From the code, and a unit test. We did not meet such a burst again | Each pays for the other, and bulk work for neither |
| A list of IDs hung for 10 s at its front server | Its token was in debt for an earlier `centres` | On two servers of release 0.7, such a list took 0.01 s before a `centres`, and got a 429 after 10.02 s behind it. Now it takes 0.00 s | Searches already had a bucket of their own (539ca5ae). The sending of long answers now has one too |
| Wide queries waited 13 s for a slowed CPU | A backup helped with a large slice only if single pieces took long, and these took 40 ms | 316 such pieces on one server, in the second day below | A backup with time to spare helps after 2 s |

We had suspected the HTTP server's handling of connections, and the account that all clients of one address share. The logs showed no wait there.

## The days

These are single days of `bench/working_day.py local --wander --particles 1000000`, on the ordinary network. The first two had eight servers, 60 s and seed 1, on a machine so crowded that only their counts mean anything.
The third had 24 servers, 90 s and seed 61201, on a quiet machine of 32 cores. The changes were not measured one by one.

| | Before (df3b5508) | All but the last change | All, on the quiet machine |
|---|---|---|---|
| Queries | 1,136 | 1,118 | 1,749 |
| First tries that failed at a dead or paused server | 39 | 38 | 17 |
| First tries that failed elsewhere | 11 | 2 | 0 |
| Never answered | 11 | 1 | 0 |

## What is still slow

These are from the quiet day, which had a loss of power, a slowed CPU and a pause. All three targets are missed.

| | Measured | Target | Cause |
|---|---|---|---|
| Small queries, 99th percentile | 2.1 s (median 0.27 s) | 1 s | At least two waited out their client's 10 s at the paused server. Of the 25 slowest others, 21 were cutouts, and eight had asked the server of speed 0.1. For 34 of the 47 late ones no holder had logged slow work |
| Wide queries, 99th percentile | 4.2 s (median 0.48 s) | 3 s | Apart from those at the paused server, all that passed 2.5 s had asked the server of speed 0.1, which made nine pictures of the burst |
| Large cutouts, median | 13.9 s | 4 s | About half is the fetch from the holders, and half the sending. One Reno connection carries about 6 MB/s over 30 ms at this loss, and a cutout has 100 MB |

Two more days with seed 61202, a slow disk and a pause, ran in turn on such a machine. In one of them, `ip route` gave BBR to the servers' routes to the client alone. The program was the same.

| Connections to clients | Reno | BBR |
|---|---|---|
| Queries, and those never answered | 1,721 and 0 | 1,787 and 0 |
| First tries that failed at the paused server, and elsewhere | 7 and 1 | 8 and 0 |
| Small queries: median and 99th percentile | 0.29 and 7.1 s | 0.24 and 2.6 s |
| Wide queries: the same | 0.75 and 5.1 s | 0.44 and 3.3 s |
| Large cutouts, median | 12.4 s | 7.5 s |
| Steps in 90 s | 28 | 27 |

The tails of the first column owe little to Reno. During the pause, the server with the slow disk took up to 6 s to rebuild a slice, and the queries of those seconds waited for it. With BBR, about 5.5 s of a large cutout is still the fetch.
So the first thing to try is to ask for BBR on the HTTP server's socket. One pair of days cannot show whether that costs the step a few percent. Nothing in this section has been attempted in the program.

In the first day the step's own threads took 416 s of CPU. Wide scans took 40 s, sorting 30 s, rebuilding 10 s, and small scans 13 s. Bulk work, answering, the requests' threads and HTTP took 11 to 12 s each. No function had much over a fifth of any of these, except for the clearing of new pages in sorting, and encryption in HTTP.

`bound` took 4.8 to 5.3 s on a crowded machine, for two galaxies and for 13. About 85% of that is the front server's own work, and most of it is force passes: each round of an unbinding computes all potentials anew, even if the last one removed a handful of particles. To subtract the potential of those few with `direct_field` should spare most of them.

## Answering without a leader

From an election until its epoch had opened, a server answered no query. That was the largest cause of late ones [on 600 machines](why-queries-wait.md).

| Design | Verdict |
|---|---|
| Answer about a numbered step of a named run from a view of up to 20 s ago | The particles never change, but their standing does. A server that was cut off would leave out the mark of a doubt for 20 s. Clients that name no run would gain nothing |
| **Ask a majority whether it has logged anything that the view lacks** | No promise is weakened, and `latest` and the default run are served too. It costs one round of messages every 0.3 s, on a server that has queries and no leader |

The check compares checksums, and not versions, since every epoch and every pin makes a new version. A query still needs a leader if its step must be pinned first, which is rare, since pins are renewed 23 s early.
The staged situation `no-leader` holds an election open, and demands an answer meanwhile.

## Signs of life

A server sends `100 Continue` every 2 s to a client that asks for it. We did not send it unasked, since some proxies take it for the answer. A 102 would fit better, but Python's `http.client` skips only a 100.
Our first version sent it whenever a handler ran. A client would then have waited for ever on a server whose disk hangs, so now the handler must show progress. The day's researchers do not ask for it, so it changes no figure here.

## What was not built

Backups do not sort each published step from their hot slices. That would double the cost of sorting, which is 7% of the step's CPU on the day, to spare a rebuild of about 0.1 s after a fault.
On the three quiet days, 3, 4 and 22 of about 850 small queries were late because of such a rebuild. In the last of these the rebuild read a slow disk, which sorting ahead would have avoided.
