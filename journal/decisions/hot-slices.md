# Hot slices and warm epochs

**The problem.** An epoch's first step was long. A backup read each slice that it took over from its disk, and replayed up to 96 changes,
while everyone waited for it. Then came an empty round, because the forecast had been lost with the old epoch. The same servers also sent
whole slices to new backups at once. A loan read the disk too, though a step ahead.

**What we built.**

- `HotSlices` keeps a backup's slices at the committed step, and the records that have come since.
- `KeptForecasts` carries the last steps' forecasts into the next epoch, with the peers' targets, so that the first summaries are pruned too.
- We tried sending the opening's copies in idle time, and left that out.

## Measurements

`bench/recovery.py --particles 600000` killed one of four one-thread servers at step 48. The program was 0dc56805, which has a switch for each part,
with its upper layers built at `-O1`. The four servers shared two cores of a very busy machine, and the variants took turns.
Each cell has the median of three runs, or of four in the first column, and the range. All runs ended with the same digest.

| | All off | Hot slices | **And the forecast (kept)** | And copies in idle time |
|---|---|---|---|---|
| The costliest opening, ms of CPU | 72 (53 to 82) | 12 (7 to 20) | 16 (8 to 68) | 17 (9 to 21) |
| From the kill to the next commit, s | 0.77 (0.58 to 0.97) | 0.68 (0.54 to 0.70) | 0.59 (0.45 to 0.71) | 0.58 (0.58 to 0.85) |
| From the kill to the fourth commit, s | 2.05 (1.43 to 2.48) | 1.81 (1.49 to 2.07) | 1.48 (1.26 to 2.04) | 1.88 (1.74 to 2.08) |
| A calm step, ms of a server's CPU | 97 (81 to 118) | 88 (74 to 119) | 87 (74 to 122) | 116 (85 to 118) |
| Peak memory with the process itself, bytes a particle | 486 (484 to 494) | 564 (542 to 584) | 547 (545 to 570) | 570 (566 to 574) |

**Only the first and the last row stand out from the noise.** An opening takes about a quarter of the CPU time, and the peak grows by about 80 bytes a particle.
These runs cannot show what a calm step pays. An earlier benchmark took 2.7 ms to advance a slice whose step takes 62 ms, which is 4%.
"All off" also lacks `prepare_takeover`. We did not time a release build against eb82e7a, nor any pool with real round trips, where the forecast should matter more.

We also played one day of each kind in virtual time, with `driftwell_day --servers 24 --healthy 10 --slowdown 20 --day 200`.
Its model charges every takeover as a read from the disk, so it cannot show the gain of hot slices.

| | All off | Hot slices and the forecast | And copies in idle time |
|---|---|---|---|
| The mean step over the ideal one | 2.84 | 2.80 | 3.69 |
| Epochs that no fault caused | 1 of 5 | 1 of 5 | 3 of 7 |

**Copies in idle time lost.** They gained nothing on real processes, and the one simulated day went badly, with one lab after another blamed for stalling links.
One day proves little, and we did not trace the cause. But the sender is the server that has just been given more work, so it is seldom idle.
No step can commit before the copies are stored, so they can be put off only until the first walk. Meanwhile those slices have one copy.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| Where do slices advance? | On the compute queue, in short jobs while the step waits | A prototype used the background thread and a lock for each slice. An opening could then wait for a thread of low priority that reads a slow disk |
| When is the digest checked? | When a slice is used | A check in every step costs half as much again as advancing it |
| Does a loan take the hot slice? | It takes a copy, and the lender keeps its own slice, wound back | Until the loan is committed, a new epoch may give the slice to either of them. A backup that walks for a late owner will need the same copy |
| How much memory? | What is left after 260 bytes for the most particles yet owned, and 300 for each arrival, of which half the owned count is always reserved | The force pass never gives its memory back, so the present count is not enough |
| Who decides whether the forecast holds? | The opening plan lists the servers that have it | If each decided for itself, the others would wait for ever for the migrants of one that has restarted |

A kept forecast is used only once, so that a bad one cannot spoil epoch after epoch.

**Our first kept forecast could stop the pool,** in four of 1,000 simulated seeds, after the first 250 had passed. An epoch can open without an empty slice.
The forecast took that slice for a dissolved one, so the workers waited for migrants from its old owner, who was gone.

## What still reads the disk

- A slice that was dissolved in a step that the new epoch undoes. Slices are split and merged every 48 steps, which is when the benchmark kills. Its runs with hot slices took 75 slices from memory and 16 from the disk, and we think that this is why.
- A server that has restarted, or a run that has just been resumed or given the pool. One slice becomes hot in each step.
- A server with less than about 530 bytes of memory for each particle that it owns has room for only some slices, and for none below 410. We first deleted `prepare_takeover`, which made such a server's loans slower than before. It is back, for the slices that are not hot.

At first one new or restarted worker cost the whole pool its forecast, which happened in 12 of the 108 steps of a day on 80 machines. Now one of the other workers makes the forecast for it. We have not timed that by itself.
The simulator's drill fails unless some epoch opens from hot slices, and some forecast is kept.
