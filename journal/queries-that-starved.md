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
On the quiet day, three of 862 small queries were late because of such a rebuild.
