# Working days against version 0.5.0

Small losses from one day to the next once added up to 30% unseen, so every comparison here is against eb82e7a.
The two programs run alternately on one quiet machine of 32 cores, and each pair has a new seed:

    bench/working_day.py local --program PROGRAM --bare-program OLD --wander --servers 24 --particles 1e6 \
        --seconds 90 --warm-up-steps 12 --evolve-seconds 8 --seed SEED

Such a day has only about 35 steps, so one step is 3%. It shows a direction, and does not replace a whole day on real machines.

## 3db0124: the fixes, and no etcd

| Seed | Steps an hour, old and new | Longest gap, s | Small queries at the 99th percentile, s | Bytes written a particle-step |
|---|---|---|---|---|
| 9311 | 1,200 and 1,520 | 7.2 and 3.9 | 10.2 and 1.1 | 23.1 and 17.6 |
| 9312 | 1,120 and 1,280 | 7.8 and 4.7 | 3.1 and 1.4 | 20.4 and 18.9 |
| 9313 | 1,440 and 1,520 | 7.6 and 5.7 | 3.7 and 1.6 | 19.6 and 21.0 |

Every run passed the checks of N, of the first digests and of about 55 answers. With seed 9312, one of the new program's 1,693 queries timed out. With 9313, it opened an epoch without a fault during the warm-up. Neither was traced.

We had expected the fixes to cost a little. They cost nothing that shows, but the gain is not proven: the same old `evolve` took from 0.71 to 0.96 s a step in these six runs.

## 3f26a60: physics 10, and backups that answer from their logs

| Seed | Steps an hour, old and new | Longest gap, s | Small queries at the 99th percentile, s | Queries never answered | Bytes written a particle-step |
|---|---|---|---|---|---|
| 9421 | 1,360 and 1,400 | 6.1 and 9.9 | 2.7 and 12.3 | 0 and 1 | 17.2 and 19.1 |
| 9422, on a busy host | 1,400 and 840 | 6.0 and 9.8 | 2.1 and 3.8 | 0 and 5 | 19.5 and 26.8 |
| 9423 | 1,120 and 1,360 | 10.5 and 9.1 | 1.8 and 3.6 | 0 and 0 | 23.1 and 21.6 |

**These days show no gain in steps, and queries were worse in every pair.** A trial on three servers had led us to expect the opposite. `evolve` took 12% less time in the two quiet pairs, and every check passed.

## 3d496ce: hot slices, hedging, and queries that give way

| Seed | Steps an hour, old and new | Longest gap, s | Small queries at the 99th percentile, s | Wide ones, s | Bytes written a particle-step |
|---|---|---|---|---|---|
| 9531 | 1,160 and 1,520 | 8.1 and 7.5 | 2.8 and 2.0 | 21.8 and 13.8 | 23.0 and 14.1 |
| 9532 | 1,360 and 1,640 | 8.0 and 5.2 | 4.8 and 1.8 | 13.9 and 7.8 | 19.3 and 12.7 |
| 9533 | 1,640 and 2,240 | 8.2 and 4.7 | 2.6 and 1.0 | 9.1 and 6.1 | 14.3 and 11.8 |

Every query was answered, and every check passed. The new program's second day had a busy host. Over all kinds of query, the 99th percentile was 13% worse in the last two pairs.
These days are too short to fill the memory: [a whole day on 80 machines](days-on-80-machines.md#the-second-pair) confirmed the gain in steps, but not in queries or bytes.
