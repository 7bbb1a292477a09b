# What researchers cost a server

Each visited step is now sorted once, by its owner, and kept in a file that counts as free space. On 80 machines, making steps readable fell from 16% of a full-speed core to 4%.

## The problem

At 3d496ce a step on [80 machines](../trials/days-on-80-machines.md) took 2.2 s without researchers and 4.1 s with them, and more queries failed than in release 0.5.
The threads' CPU times and the debug log showed that the same slices were made readable again and again. The slow pieces of that work alone came to 260 on the mean server, at 0.1 s each.
Sorting and rebuilding took 8% of a core in the day's second minute, and 18% in its fourth, when the memory was full and the disks were half full.

We found these causes by reading the code beside the logs. They were mended in one commit, so only their joint gain was measured.

| Cause | Change |
|---|---|
| A sorted slice could be written only as a base, which the disk must keep. A disk that was half full refused that, so every later scan rebuilt the slice, and every list of IDs followed the log | It goes to a cache file, which the disk may delete |
| A holder that was late asked its backups for help, and so did the front server after 0.35 s. The median list took 0.42 s. So backups replayed logs all day, for the price of 20 scans each, and became late themselves | A backup replays a large slice only for an owner that is silent, or whose single pieces of work are slow |
| The leader allowed a busy pool up to 6 s to sort the next `latest`, and so had to publish every 8 s in place of every 12 | It always allows 2.5 s. Visitors read 42 steps of 135, where they had read 51 of 114 |
| Every backup indexed its logs ahead of a failure. We estimate 1,000 s of CPU a day, to save 100 s after the faults | Deleted |
| The tables of IDs and the samples of 30 steps outgrew the memory of the largest servers, and were then made again for each query | They take 3.7 bytes a particle in place of 5.5, and a table is freed before a sample |
| Appending the last kicks doubled each sorted slice's string, which the cache did not count | It gets its exact size |

The option `--sorted-steps` is gone; 293ba156 still has it. Its values `memory` and `none` never ran on real machines. Both rebuild more than its default did, and rebuilding was the loss.

Each part of a cache file has a checksum, but only the file's name says which slice it is. A file that has been given another's whole contents is therefore trusted, unless its count of particles differs.

## On 80 machines

These are single days with faults. The first two had seed 9512 and the same machines. The third had seed 9613, other machines, and other changes too, so only the threads of queries can be credited to this work.

| Percent of a full-speed core | eb82e7a | 3d496ce | 871c7251 | Our estimate of the least |
|---|---|---|---|---|
| Sorting, rebuilding and indexing logs | 4.3 | 16.2 | **3.9** | 0.6 |
| Wide scans: profiles, histograms, pictures and centres | 3.8 | 3.9 | 2.9 | 0.7 |
| Lists of IDs, tracks and small cutouts | 1.3 | 1.9 | 1.5 | 0.3 |
| Large cutouts, on their holders | 0.4 | 0.3 | 0.4 | 0.1 |
| The step | 15.5 | 19.1 | **25.9** | |
| Idle | 36 | 12 | 28 | |

The least is the time to move the bytes through the memory at 10 GB/s. Such a server has 3.3 million particles, and gets a new `latest` every 13 s. Requests' own threads and the kernel's work for packets are not in the table.
The slow steps of eb82e7a left it fewer steps to sort.

| | eb82e7a | 3d496ce | 871c7251 | The goal |
|---|---|---|---|---|
| The median step | 5.0 s | 4.1 s | 3.1 s | |
| Small queries: median, 90% and 99% | 0.34, 2.9, 22 s | 0.36, 2.2 s, never | 0.26, 1.5 s, never | 1 s at 99% |
| Wide queries: the same | 1.2, 7.7, 30 s | 2.3, 17 s, never | 1.1, 7.8 s, never | 6 s at 99% |
| Tracks: the same | 1.9, 11, 21 s | 1.0, 6.9, 24 s | 0.37, 3.4, 17 s | 2 s at 99% |
| Never answered | 0.8% | 4.2% | 1.5% | 0.05% |
| Bytes written a particle-step | 22.7 | 23.6 | 16.6 | 10 |
| The median server's peak memory | 2.2 GB | 2.9 GB | 2.3 GB | |

**Every one of those goals is missed.** Nearly all of the last day's failures came in two minutes with three to five servers down, when some visited steps had no reachable copy of a slice.
The bytes cannot reach 10 in this design. The logs take 7, and a sorted step takes 26 every 13 s, which is three steps at that day's mean pace.

A later day, of ef95b72a with some mends of the balancer and seed 9614, did not collapse. Making steps readable took 4.3% of a core, wide scans 2.7%, and the step 31%. It wrote 14.7 bytes, and left 1.0% of the queries unanswered.
Its median step was 2.2 s before the day, and 2.9 s with researchers and faults. We have no day with researchers alone. These losses are now the largest:

- Of the 103 failures, 72 began as a 503, nearly all while two or more servers were down or paused at once. Most of the others came beside a slow disk.
- Slow wide pieces queued for 1.2 s and cost 9 ms. So the queries' share of a tenth sets their time, and not the speed of the scan.
- From the seventh minute, with the disks nearly full, making steps readable rose from about 3.5% to 6%. Probably the oldest cache files had given way.

The model in `visitor_room_test.cpp` counts only durable records. So its bytes leave the cache files out.

## On one machine

`bench/share_of_the_day.py` gives a few local servers the query work of one of 80. With three servers of 2.5 million particles, disks of 6 GiB and 360 s, it showed the same collapse, which shorter local days had not.
These are its second and third minutes, in one run of each on a very busy machine.

| | 3d496ce's design | With the changes in the first table, but for the last |
|---|---|---|
| Sorting, rebuilding and indexing logs | 21% of a core | 7% |
| Read from the disk | 109 MB/s | 38 MB/s |
| Written | 20 MB/s | 27 MB/s |

Both runs then collapsed for another reason. Visitors' steps became owed on half-empty disks, and their requests for replays took a fifth of each core.

## Sorting

A slice's particles were sorted by radix, and each was then fetched from its row, with a cache miss in each of nine columns. Now a count of the stretches of the curve settles nearly all of them, and the columns are grouped in tiles.
That took a particle from 71 to 51 ns, with the same bytes, on 24 slices of 250,000 in turn. Most of the rest is copying, on a machine whose memory was saturated.
The sample and the list of IDs are now taken while each block is at hand. Drawing the sample apart had cost 10 ns more.

## Scans

These are `query_bench`'s CPU times in ms for two million particles, as the best of three alternating runs on the same busy machine. The worst took up to 1.9 times as long.

| | Before | Bins without a scalar pass | And columns unpacked where they lie, with prefetching |
|---|---|---|---|
| Mass profile | 15.7 | 10.6 | 11.8 |
| Profile with kinematics | 42 | 31 | 33 |
| Histogram | 37 | 26 | 24 |
| Picture | 31 | 19 | 16 |

The last change gained 15 to 28% in two quieter pairs of runs, but is within the noise here. Scans are still five to eight times slower than reading their bytes, and unpacking is a third of that.
Up to a million particles are also summed into one set of cells now, which saves clearing, encoding and merging them for each slice. That was not timed by itself.

## Following IDs

In the last day above, a list cost a backup about 10 ms for each slice whose owner was away, and a rebuild 130 ms. A visited step gets about 40 lists, so some backups' lookups queued for seconds.
Commit 98ddf5df sorts a slice in idle time once ten particles have been followed to its step. We reverted it, so this cost remains. We had not timed it, and it failed `EitherHolderFollowsIdsThroughItsLogAndNeverThroughDamage`.
The answers were right, but the holder then served them from its memory, and so did not notice the damage to its log as that test demands.

## Large cutouts

They took 13 s at the median. Their slow pieces cost 14 ms, but queued for 1.3 s, since bulk work runs almost only while the step waits. The front server's 110 MB must fit into such waits too.
That is the price of protecting the step. Four scans are now under way in place of two.

## What lost, or was not built

| Design | Why not |
|---|---|
| Give the oldest visited step new bases only if that frees a 32nd of the disk (43b1d407) | In the model it saved up to 1.7 bytes a particle-step. But at steps of 0.7 s, 561 queries needed a replay in place of 231 |
| Always use a cache file, and never a base | Where a slice churns, its log between two visited steps is nearly as large as a base. The two together do not fit |
| Send a wide query to the holder whose step is early | That holder has only a log. This is the help that we have just removed |
| Let the kernel's page cache hold the files | A server reads 35 MB/s, but the disk's kernel thread took only 0.6% of a core in a profile |
| One table of IDs for many steps | By our arithmetic it saves under half of the memory in a halo, and nothing in a disc |
| Coarse pictures from summaries | The day's pictures are exact. Blocks that lie in one pixel already come from the directory |
