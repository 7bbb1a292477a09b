# Giving way, and not waiting for the slowest

Two aims pull against each other. Researchers should cost the run little, and no query should wait for one slow server.

[A later entry](what-researchers-cost.md) takes back the indexing ahead, and most of the help from backups that have only a log.

## The problem

On local days with 24 servers, the 99th percentile of small queries rose from about 2 s at eb82e7a to between 3.6 and 12 s once [backups answered from their logs](answering-from-the-log.md).
On 80 machines it was far worse. At 6f0f7aca, 677 of 7,962 queries were never answered, against 488 of 8,634 at eb82e7a. Indexing took 13% of the full-speed cores, and the step 19%.

We could not reproduce the local regression on four cores, where eb82e7a was the slower build. The logs did not say what a query had waited for, either.
So we found these causes by reading the code beside the timelines, and did not measure their separate gains. The debug log now names every wait of over 0.5 s.

| Cause | Change |
|---|---|
| A backup's replays had their own bucket, but the thread of small scans. The two took turns, so each of a query's slices could wait for a whole replay | Each class of work has its own thread. So do small scans that may read the disk |
| A small query could wait for a slice in the publisher's queue, at the lowest priority | Indexing for which a small query waits is promoted |
| Lookups whose log had just been indexed still queued behind other logs' replays | `LogIndexer` replays a log once for all who wait |
| A backup refused to help while its indexing queue was 0.1 s behind, which on real machines is probably always. One slow disk there left most lists of IDs unanswered for 70 s | Only awaited work counts as being behind, and after 1 s the owner insists |
| A step that nobody had published made all owners late, so all backups replayed their logs. That can keep owners from sorting the next steps until those too need replays. The day's first 100 s looked like this | An owner that is sorting from memory asks for no help, and such work passes rebuilds. A published step that has left the memory is dropped |
| After a failure, every list of IDs waited for replays on the very servers that had just taken over slices | Backups index the logs of visited steps ahead of need. We estimate 2% of a core, in idle time |
| A relay held its whole group's answers for one silent server | Partial responses, and hedges by the front server |

## Hedges

| Design | Verdict |
|---|---|
| A relay gives up its late servers early, and the front server asks them again | Not built. It needs no new message, but a late holder loses its work and its place in the queue |
| **A relay responds with what it has, and is asked for the rest** | Chosen. Nothing is lost, and a list of IDs can end as soon as all are found |
| Hedge sums too | Not built. A part that came twice cannot be taken out of merged sums. Owners ask for help with those, as before |
| Send wide queries to the holder whose step is early | Not built. That holder usually has only a log, and to rebuild a slice costs as much as ten to twenty scans |

In virtual time on 80 servers, a silent holder or relay costs a small query under 0.45 s, where it had to wait for 0.6 s of silence. On 600, a list whose IDs are elsewhere takes under 0.15 s.
The hedge comes after 0.35 s, and no sooner, since the routes need 0.3 s to avoid a silent gateway.

## Giving way

We had planned that the step would tell its server when it is late. We dropped that, and [a later trial of it](../trials/who-is-last.md) gained nothing. A server cannot know that it will be the last until it is, and an early one has idle time anyway.
So every job of the step has the right of way. The threads of low priority stop at calls of `give_way`, which lie in the loops over chunks and blocks.
[An earlier trial](priority-of-queries.md) only delayed the start of a piece, and gained nothing.

In one process on one core, we ran steps of 0.4 s with waits of 0.4 s, beside threads that always had work, and switched the pauses on and off from step to step.
These are the others' CPU time during a step, as a part of the step's own, over five steps each.

| Threads with work | Niceness alone | With pauses |
|---|---|---|
| Background, bulk and publishing | 54% | 0.6 to 2.2% |
| Those, and a wide query | 87% | 13 to 15% |

With all at niceness 15, as before, the kernel's weights give 32% and 43%. The force pass behind a potential has no calls of `give_way`, and is limited only by its niceness and its bucket.

**One tenth of the core for all these threads together lost.** A scan of a millisecond then waited for seconds while the debt of a long piece of other work was paid.
Now each awaited thread has its own turns, and the scheduler's buckets bound their sum. We also lowered their niceness to 10, and gave the threads that scan short time slices.

These are single local days of 90 s with seed 9421: four wandering servers of a million particles, and 50 researchers, on a machine with a load of 70 to 130.
One server slows to a quarter, another loses power, and the burst of pictures follows at once. That overloads so small a pool, so the tails say little.

| | Small: median, 90%, 99%, s | Pictures: median, s | Never answered | Steps an hour |
|---|---|---|---|---|
| eb82e7a | 0.17, 3.2, 19 | 0.98 | 12 | 1,760 |
| 3cdbf1d1, before these changes | 0.18, 0.62, 4.7 | 0.75 | 0 | 1,880 |
| That again | 0.17, 1.0, 6.5 | 0.62 | 5 | 1,640 |
| One tenth for all | 0.16, 1.1, 3.3 | 1.3 | 40 | 1,760 |
| Their own turns, as in 576f7f5a | 0.18, 0.69, 11 | 1.1 | 13 | 1,760 |
| a4955e3e, with all the changes, but on two cores in place of four | 0.21, 1.0, 5.6 | 1.9 | 11 | 1,320 |

So these days show no gain in the queries' times or in the steps. In the last one, all 22 sampled answers matched exports.

## Messages

- Every call was checked every 0.15 s, and every reduction woke the loop every 0.05 s. With 150 pictures waiting, that makes 2,000 packets a second on one link. A call that waits for 3 s is now checked 5 times, and not 20.
- Up to 16 slices look up a list of IDs in one piece of work, where each had its own.
- A cutout from a few holders uses no relay, which only copied its bytes once more.

## Scans

We did not make scans faster. On the busy machine, `query_bench` took 22 ms for a profile of two million particles, 44 ms for a picture, and 55 ms with kinematics.
Reading their 16 to 50 MB would take 2 to 5 ms, so they are about ten times slower than the roofline. Unpacking and finding each particle's bin take the most.
On the 80 machines, wide scans took 3.5% of a full-speed core, against 13% for indexing and 9% for the loop and the network.

## Large cutouts

A cutout of two million particles is 15 scans of 3 MB, each followed by its storing, and then 120 MB to send. We estimate 3 s of the front server's and the holders' CPU for that, and all of it was in series.
Bulk work runs almost only while a server's step waits, and the mean server has 0.7 of a core, which gives the 7 to 12 s that we saw. Two scans are now under way while one is stored.
The bytes themselves remain, so a front server at a tenth of a core still needs about 20 s.
