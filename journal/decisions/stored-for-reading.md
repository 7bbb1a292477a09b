# Steps stored for reading

A step that is served is sorted along the curve and cut into blocks, and that copy takes the place of the store's own base.

## The problem

The first release rebuilt a slice from its log of kicks, and kept it in memory at 80 bytes a particle. That suited a benchmark in which everyone
asked about `latest`. Real researchers stay on one step for minutes and go back to kept steps, so on the working day over 40 steps are in use at
once. The memory held three. Every list of IDs on another step made every server load all its slices, and a track did that for each kept step.
On 80 one-core virtual machines the run lost 46% of its steps, half of the ID lists were still refused after 30 s, and no track finished.

## Where the readable copy lives

| Option | Against it |
|---|---|
| In memory only, packed | 43 steps are 2.3 GB on a server with 4 GiB. A miss costs as much as before |
| A cache on the disk beside the store | A step that visitors stay on must survive a failure, so the store already folds it into two bases. A cache would be a third copy |
| An index beside the plain base | A slice's order is not spatial, so a cutout would still read the whole slice |
| **In place of the base** (built) | It must give back the slice's order, because later changes refer to it |

Only the last was built. The order turned out to be cheap. Within a block the order does not matter to a query, so the particles keep the slice's
order there. Then one byte for each particle, the number of its block, restores everything. A full permutation would have taken 18 bits.

## Layouts compared

`bench/query_bench.cpp`, on 2M particles of `merger` in eight slices, on one core of a shared AMD EPYC virtual machine. Times are CPU times with the
blocks in memory, and vary by up to a half. The bytes are those read from the store when nothing but the directory and the ID table is in memory.

| | Plain base, loaded whole | Blocks of 1,024 | Of 4,096 | Of 16,384 |
|---|---|---|---|---|
| Bytes a particle on the disk | 22.3 | 24.4 | 23.7 | 23.5 |
| Writing it | 20 ms | 94 ms | 87 ms | 86 ms |
| Loading it whole, in its own order | 23 ms | 48 ms | 45 ms | 49 ms |
| 1,000 IDs, of which about a dozen are here | 45 MB | 0.36 MB, 0.4 ms | 1.4 MB, 0.6 ms | 8.5 MB, 1.9 ms |
| A cutout of about 55,000 | Every slice that it touches | 2.6 MB, 2.0 ms | 4.8 MB, 2.1 ms | 9.5 MB, 4.4 ms |
| Count and mass of nearly all | 45 MB | 0.7 MB, 0.7 ms | 1.6 MB, 1.0 ms | 3.0 MB, 2.1 ms |
| A picture of nearly all, 1024² | 45 MB | 18 MB, 21 ms | 18 MB, 23 ms | 18 MB, 23 ms |
| A profile of nearly all, with kinematics | 45 MB | 39 MB, 30 ms | 40 MB, 31 ms | 42 MB, 28 ms |

These slices are at step 0, where a plain base's IDs are in order and pack unusually well. In a running pool a plain base takes 26.7 bytes a particle. Both
kinds now also carry 6 bytes of last kicks. We chose blocks of 1,024: a list of IDs is the commonest query, and it reads a whole block for each particle that it finds.

The three groups of columns are stored apart. A picture then reads only the positions, and the table of IDs is built from an eighth of the bytes.

## Finding IDs

IDs are scattered, so every slice is asked about every ID. An index on the disk would not help: 500 IDs would touch most of its pages. It has to be in
memory, and so it has to be small. Ours keeps 16 bits of each ID's hash and its block's number, in buckets of one cache line, for 3.8 bytes a particle. The first
release's took 8, and needed the whole slice beside it. It is not stored, because building it takes about 1 ms a slice. So the first list or track on a step still
costs by N, about 10 ms a server, and only later ones cost by their IDs alone.

## Wrong guesses

- **One mass for each type in a block's sums.** The two galaxies of `merger` have slightly different particle masses, so most blocks had two, and their sums
  were never used. A count with masses read 15 of 18 MB. A block now lists up to six pairs of type and mass.
- **Per-block sums for the working day.** They help counts. A mass profile of 2M particles in 32 bins still read 16 of 18 MB, since few of its blocks fit in one bin. That day's profiles and histograms all need velocities about a chosen centre, and its
  pixels are smaller than most blocks, so those gain only from the blocks that are skipped.
- **Rearranging one column at a time,** to stay in the cache. Writing took 89 ms against 85, and loading 54 against 51. It was dropped before it was committed.

## What it costs

This section describes the first design, in which both holders wrote a base. [A later entry](cheap-served-steps.md) replaces it.

We wanted published steps to add at most 2.5 written bytes a particle-step. They add two bases, 66 bytes a particle, about every 12 s. That is 2.7 at two
steps a second, and 5.5 at one. On 80 virtual machines, with steps of 1.65 s and bases of 27 bytes, the pool wrote 21 bytes a particle-step with researchers
and 13 without. Nothing is written while nobody asks. We found no way below two copies for each step that a visitor may stay on.

The same copies take room. By our estimate the working day keeps about 33 such steps alive, which is 4.4 GB on a server with 2M particles, and more on a fast one.
A server whose disk is 85% full gets no new steps. So when a holder has room for fewer than ten more, `latest` is allowed to lag more than 15 s. We preferred that to breaking
the promise that a step stays for 30 s after each answer.
