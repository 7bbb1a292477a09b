# Why queries wait

On real machines, most late queries did not wait for the work that they needed. They waited for the rule that protects the step, often on servers that stood idle a second later.
So queries now spend a server's slack, and overdue work borrows from the share to come.

## The causes

The day's report now gives each late query a likely cause (`bench/day/waits.py`). Servers do not name queries in their logs, so the cause is the slow piece of work that ended last while the query waited.
That is a guess for any one query. *Late* means over 1 s for a small query, 6 s for a wide one, and 2 s for a track. These are single days from before the changes below.

| Likely cause | 80 machines: never answered | Late: small, wide, tracks | 600 machines: never answered | Late: small, wide, tracks |
|---|---|---|---|---|
| Both holders of a slice were away | 56 | 36, 2, 1 | 0 | 1, 1, 0 |
| The queues of wide and bulk work | 27 | 0, 130, 0 | 2 | 0, 30, 0 |
| Sorting or rebuilding, with a server away | 12 | 122, 38, 19 | 0 | 85, 8, 6 |
| Sorting or rebuilding, with none away | 0 | 79, 4, 10 | 0 | 30, 0, 3 |
| A slow disk, nearly always with a server away | 5 | 108, 13, 5 | 0 | 6, 0, 1 |
| The first seconds of an epoch | 0 | 53, 0, 3 | 0 | 289, 0, 7 |
| A slowed CPU | 3 | 18, 4, 0 | 0 | 1, 0, 0 |
| The queues of small work | 0 | 19, 0, 2 | 0 | 0, 0, 0 |
| Nothing on a holder | 0 | 17, 0, 0 | 0 | 27, 0, 0 |

Three of our guesses were wrong. We had expected the fan-out to be the trouble on 600 machines, but the medians there equal those on 80. We had blamed slow disks, but one did harm almost only when it had
the last copy of a slice. And we had suspected the benchmark's researchers, but they do as the guide says: they try another server after a 503 or a silence, and wait as told after a 429.

## Slack

The median server waited 1.15 s in each step. The slowest one had waited 0.46 s in the step before, so a server can roughly tell whether it will be late.
We replayed the busy times of the day on 80 machines, and gave each server a random demand of 8% of its busy time, on average.

| What a server may do while its step computes | The slowest server takes longer by | Servers that meet their whole demand |
|---|---|---|
| Everything | 11% | All |
| A quarter of its last wait, up to 0.3 s | 3.4% | 80% |
| **Half of its last wait, less 15% of its busy time, up to 0.5 s** | 2.6% | 73% |

The model has no share, under which most of that work was done during the step already. So it overstates what the change adds.
Only waits that queries left unused count, so a flood earns no slack. Our first version sampled the step every 50 ms, and in a test with steps of 100 ms it saw half of the time as waits, where a fifth was.

## Overdue work

To hold work back on a server that never waits saves nothing, since the work is still to be done. After a failure, such a server's queues grew until clients gave up.
Work may now run its class 3 s of CPU into debt, once it has waited 1 s, or 0.1 s if it is small. The long-run share is unchanged. A user with over 0.5 s of work there cannot borrow.
A running piece becomes urgent too. A small query used to wait for seconds behind a sort of 0.1 s that was being held to its share.

## Smaller changes

Their own gains were not measured.

| Cause | Change |
|---|---|
| A slice is copied from the step's memory only between two of its jobs, and one was copied at a time. So a late server needed two steps for its slices, and rebuilt those that had left its memory by then | Awaited slices are copied together, and sorting counts as awaited once its step is the latest |
| A backup read the same log again for every step and every list of IDs, past the page cache. At 10 MB/s that took seconds each time | Queries read logs through the page cache. The scrub does not |
| The tables of IDs took 480 of a fast server's 750 MB, which left room for two sorted steps. From the seventh minute its disk had no room for the rest | Without `--memory`, open slices get up to 512 MiB more, as far as the server's account allows |
| An owner that had restarted replayed what its backups had made ready meanwhile | It asks them first |
| While an epoch opened, each query sent the leader a read barrier, and got a 503 if that took over 3 s. By their times, that was nearly all of the 144 refusals on 600 machines | It waits for the opening |

## What it gains, and the log alone

3e60b00a has a switch that takes slack and borrowing away, and one for *the log alone*. There, no step is published or written for readers, `latest` is the newest step, and a slice is sorted into memory when a query needs it.
We ran `bench/share_of_the_day.py` once for each, for 165 s with seed 771. It had two servers of 2.5 million particles, on two cores that they shared with the client, and no faults or delays.

| | Small queries: median, 99% | Wide: median, 90%, 99% | `centres`: median, 99% | Never answered | Sorting and rebuilding | Bytes written | Steps an hour |
|---|---|---|---|---|---|---|---|
| The cache, with the share alone | 0.004, 0.08 s | 0.30, 7.6, 13 s | 2.0, 20 s | 0 | 4% of a core | 8.6 | 4,778 |
| **The cache, with slack and borrowing** | 0.003, 0.09 s | 0.32, 2.6, 5.0 s | 1.3, 7.1 s | 0 | 3 to 4% | 8.4 | 4,844 |
| The same, with disks of 150 MB/s | 0.004, 0.17 s | 0.35, 3.3, 5.3 s | 1.6, 8.7 s | 0 | 3 to 5% | 8.5 | 4,560 |
| The log alone | 0.04 s, never | Never | Never | 24% | 12 to 25% | 7.2 | 3,382 |
| The same, with disks of 150 MB/s | 0.03 s, never | Never | 11 s, never | 21% | 20 to 21% | 7.1 | 2,553 |

The machine was busy, and a run without researchers made only 4,428 steps an hour. So the last column cannot show a loss of a tenth. The step had 84% of a core in that run, and 72% in the second row.
The wide queries include the burst of pictures, which sets much of their tail.

**The log alone lost.** With a fresh `latest`, nearly every visit has a step of its own, so sixteen times as many steps must be made readable. Its `latest` did not lag at all, against 14 s.
It could skip the sort, but that is only a quarter of a rebuild after 48 changes. We did not try it on 80 machines, since [rebuilding a part of the slices](what-researchers-cost.md) had already ruined a day there.

## Scans

Scans stay five to eight times slower than reading their bytes. Their profile is flat: unpacking takes a quarter to a third, and nothing else over a fifth.
760546e7 listed the selected particles eight at a time from a table, and put the factors of moments in order in place of their terms. We reverted it.
In the best of three runs, a profile with kinematics went from 26.0 to 23.5 ms, rings with Fourier terms from 45 to 52, a map of velocities from 62 to 69, and pictures did not change. A second series showed no gain at all.
Wide scans take under 3% of a full-speed core, so even the roofline would win little.

## When visited steps are repaired

We had feared that the three minutes before a visited step is repaired cost many answers. `bench/two_absences.py` draws the faults of 4,000 days. It takes 16 partners for a server,
and the 2.4 queries a second that failed while two partners were away on the real day.

| Visited steps are copied | Unanswered on 80 servers | On 600 | Servers' visited steps copied in a day, at about 6 GB each |
|---|---|---|---|
| **After 180 s** | 0.23% | 0.031% | 0 |
| After 20 s, at a quarter of the rate of repair | 0.21% | 0.028% | 2.4 |
| After 20 s, at the full rate | 0.16% | 0.021% | 5.5 |
| At once, at the full rate | 0.08% | 0.010% | 7.4 |

No rule meets the goal of 0.05% on 80 servers, and all do on 600. We estimate that the last would take 3% of the pool's CPU, on the very servers that have just taken over slices. So the rule stays.
The real day, with 0.57%, was an unlucky one: its second server went 21 s after the first.

## What was not built

| Design | Why not |
|---|---|
| Answer while an epoch opens | This is the largest cause on 600 machines. But a server that is then cut off could answer for 4 s, and not 1 s, about a default run that has been replaced |
| Hand the slices whose cache files were deleted to their backups | When one fast server's disk is full, so are those of its backups |
| Dial the holders of a large cutout, to spare a forwarder | On 80 machines, queries added about 31 MB/s between servers, of which the particles themselves are about 25 |
| Fewer messages for lists of IDs | Each list must reach every server, and gets one response. Only a directory of IDs could spare that, and it would change in every step |
