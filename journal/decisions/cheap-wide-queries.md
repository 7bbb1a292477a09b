# Cheap wide queries

On 80 machines, pictures and profiles took 11 and 4 s at the 99th percentile, and the page's own picture took 4 s at the median when many pages were open.
Giving the step strict priority only made them slower. After its accuracy was mended, `centres` took 7.8 s at the median, where it had taken 1.2 s.
So the queries themselves had to become cheaper.

Each figure is from one run. All but those of the last section are from one shared machine.

## Computing a question once

Equal requests shared an answer only if they came to the same server. Fifty pages on 80 servers seldom do.

| Option | Why or why not |
|---|---|
| Each holder remembers its partial result | Not tried. It saves the scan, but the bytes, the merging and the PNG cost more than that. |
| Every question is passed to a server that its hash chooses | Not tried. Nearly all questions of the working day are asked once, and their answers would travel twice. That server might be ten times slower, and would have to apply another server's limits for the token. |
| The first server to claim a question computes it, and the others fetch its answer | Chosen. A question that is asked once costs one more small round trip. The work stays on the asker's server and under the asker's limits, and every failure falls back to computing it. |

In a test with 20 servers, 60 requests with two different questions are computed twice in all.

Sharing is of no use unless pages ask the same thing, and they differed in their window's size and in the moment at which they had aimed. The page now rounds the size of a pixel to
two values in each factor of two, the centre to 64 pixels, and the sides to 128. It also used to aim again before each picture. All pages then waited for the same framing, and asked for the picture at the same
moment, so none found it ready. It now aims after the picture.

Pages ask about a step as soon as it is the latest, so they also wait for any owner that has not indexed it yet. The leader allowed a fixed 2.5 s for that, and under load it took
up to 5 s. It now allows as long as the last step took. On a busy day of a minute, with five local servers and ten pages, the picture's median and 90th percentile
fell from 1.41 and 2.67 s to 0.46 and 1.41 s. Bytes written rose from 9.2 to 9.4 a particle-step. Such a day has only five new steps, so these figures are rough.

## Summaries or a sample

Two designs were built for pictures and for `centres`. Commit e11ca1e has both, in `bench/summary_bench.cpp`.

- **Summaries.** The directory of an indexed slice has the box and the masses of each block of 1,024 particles. A picture spreads each block's mass over its box, and
  `centres` shrinks a sphere over the boxes' middles.
- **A fixed sample** of one particle in 64, by the hash of the ID, unpacked in memory.

The trial had a merger of 16 million particles in 64 slices, and 444 by 284 pixels. That is as many particles to a pixel as 80 servers have in a large window.
The last column is the share of the mass that lies in the wrong square of that many pixels.

| View | Design | CPU | Bytes | Misplaced at 1, 4 and 16 pixels |
|---|---|---|---|---|
| Both galaxies' stars | Exact | 76 ms | 186 kB | |
| | Sample | 2.8 ms | 39 kB | 14, 3.8 and 0.9% |
| | Summaries | 2.6 ms | 117 kB | 6.4, 2.4 and 0.6% |
| The halo | Exact | 86 ms | 841 kB | |
| | Sample | 5.6 ms | 119 kB | 44, 11 and 2.5% |
| | Summaries | 9.6 ms | 149 kB | 7.2, 4.2 and 2.3% |
| One disc | Exact | 40 ms | 321 kB | |
| | Sample | 2.9 ms | 53 kB | 50, 13 and 3.4% |
| | Summaries | 6.1 ms | 52 kB | 10, 6.3 and 2.4% |

The summaries' bytes are reckoned at 12 for each block in view. They misplace less mass, and need no memory and no preparation. **The sample was chosen all the same:**

- The summaries missed the two nuclei by 0.67 and 0.32 softenings, and half a softening is required. With samples the error was at most 0.06.
- Their error is a pattern of rectangles, which looks like structure, and gives a disc square edges. The sample's error is shot noise, which the page already smooths.
- They cannot select by galaxy, ID or velocity. The sample is an ordinary selection, so it needed no new message and no new stored format. It also speeds up subsamples, `bound` and framing.

The sample takes 11 ms to make and about 2 MB to keep, for each step on a server with two million particles. Storing it was not tried. So the first
sampled query about an older step, on a server that has not used it lately, reads the whole slice.

## `centres`

Its CPU time was not the trouble. Each local sample took a count, then a scan for each rate of sampling, and often one more for pieces, and the peaks were done one after another. Each of those scans
waited for its slowest server. Now the size of a local sample is estimated from the sample before, and three nested samples about every peak are drawn at once. Types with at most 1,000 particles are taken whole, once.

These are for 40 of the working day's `centres` queries, on five idle servers with 16 million particles:

| | Before | Now |
|---|---|---|
| Time: median and slowest | 135 and 317 ms | 51 and 132 ms |
| CPU time in the whole pool | 256 ms | 90 ms |
| Worst error of a nucleus in five selections, in softenings | 0.06 | 0.06 |

With a third of the softening, which is about as deep a search as on 80 servers, the median query took five rounds of scans and the worst took twelve. The long ones are in smooth parts
of the halo, where a sphere travels far. Of those 40 answers, 38 had the same radii as before.

## Exact sums

Each cell's mass was sent as a 64-bit word, with a short form for multiples of one unit. That fails wherever two masses share a pixel, and in every histogram, whose cells have three words.
A relay also had to unpack a picture into 8 MB before it could add two. Holders now count the particles of each mass, in a byte for each cell, and send the counts as bit planes.

A profile of the scan also showed that three loops which looked vectorised were not. They were lambdas that wrote integers or read under a condition, and so had to reload what they had captured.

These are from `bench/query_bench.cpp`, for one server's two million particles:

| | Before | Now |
|---|---|---|
| A picture of 1024² pixels, of everything: scanning and merging | 22 + 8.2 ms | 13 + 1.2 ms |
| Its bytes after merging | 1,005 kB | 275 kB |
| The same, of one galaxy | 24 + 11 ms, 1,434 kB | 11 + 2.9 ms, 436 kB |
| Its PNG | 36 ms, 334 kB | 10 ms, 284 kB |
| A histogram of 128² cells | 26 ms, 139 kB | 18 ms, 35 kB |
| A profile with kinematics | 34 ms | 31 ms |
| Rings with Fourier terms | 61 ms | 47 ms |
| A velocity map of 256² pixels | 76 ms, 7.8 MB | 73 ms, 7.6 MB |

The PNG's gain comes from a vectorised logarithm, and from telling zlib to look only for runs.

**Profiles and velocity maps gained almost nothing.** Their time goes into reading 20 bytes a particle from memory and sorting each block by cell, and a map's bytes are its moments, at 53 each. Giving
neighbouring particles different counters in that sort made no difference, and was dropped.

## On 80 machines

A working day of about six minutes was played before these changes and after them (3aaa9ca), on 80 one-core virtual machines. Other changes came in between, such as indexing by the owner alone,
and the time allowed for publishing was still fixed.

| Seconds: median and 99th percentile | Before | After |
|---|---|---|
| `centres` | 7.8 and 22 | 1.9 and 11 |
| Pictures | 0.88 and 5.4 | 0.68 and 5.9 |
| Profiles | 0.64 and 5.9 | 0.66 and 7.5 |
| The burst of 150 pictures | 5.5 and 14 | 4.4 and 11 |

Only `centres` gained much. A scan costs a server tens of milliseconds, so most of these times must be waiting. It was not traced whether that is for idle time, for slow servers or for backups after a fault.
