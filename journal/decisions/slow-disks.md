# Slow disks

## The problem

On 80 one-core virtual machines, one disk capped at 10 MiB/s halved the first release's speed for as long as the cap lasted. A server wrote 29 MB in each step,
every commit waited for it, and nothing measured a disk unless a write hung for 7 s. A second fault during that time caused a gap of 48 s.

## Options

| Option | Verdict |
|---|---|
| Treat the disk as failed, open a new epoch without it, and try it again later | Not built. It costs about three steps at once and again at each try, and wastes a good CPU |
| Send a late record to another server within the step | Not built. The other server needs the whole slice, and the plan would have to change after the step was computed |
| **Measure each disk, and let the next plan give it what it can write** | Chosen. Steps may run four ahead of their commits, which covers the time until that plan |

A server times the writes that it makes anyway. Only writes of half a megabyte or more count, because a small one measures the disk's latency. Without that limit, a
server of a tiny run would seem slower the less it was given, until it had nothing. A disk that is found slow gets little to write, so it makes a test write every 5 s. The
limit applies only to a disk that is three times slower than the median, since moving data between equally slow disks gains nothing.

## The metadata log

A commit also waited for every server to sync its metadata log, and on a throttled disk that sync queues behind the slices. A majority is enough for safety. We first thought
of letting any server acknowledge early and say so, but then the leader needs a second round whenever too few have synced. Instead the leader names the excused servers in
the append, from their earlier reports, and checks beforehand that the rest are a majority. It excuses at most a fifth, as each further copy helps the next election.

## On real machines

One working day of 300 s each, on the same 80 machines with the same seed, in which server 8 was capped from 116 to 242 s:

| | bfef5e3 | With these changes, and the new step, balancer and query engine |
|---|---|---|
| Longest gap while a server was also killed or lost power | 37.6 s | 8.4 s |
