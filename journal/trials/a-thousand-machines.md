# A thousand machines

## The question

No pool has held more than 2 billion particles. One machine cannot hold 2^32 of them, and the simulator computes no forces at that size.
[The day on 600](the-day-on-600-machines.md) found a cost that appears only with a billion particles.
So: **can 1,000 servers advance 4.4 billion particles through a failure, with right forces and answers, and how does the step grow from 600 servers to 1,000?**

## The answer

They can. f45689e5 ran `merger` with seed 9618 on one-core machines in 40 labs, without added delays or researchers, once at each size. `bench/large_pool.py` recorded the commits, which are in `bench/records/1000`.
The first run used 600 of the same machines. The figures are from step 13 on, when the balancer has settled.

| | 600 servers | 1,000 servers | 1,000 servers, of which one loses power |
|---|---|---|---|
| Particles | 1.2 billion | 2 billion | 4.4 billion |
| Last step | 24 | 24 | 40 |
| Median and mean step | 1.41 and 1.49 s | 1.79 and 1.90 s | 3.17 and 3.28 s |
| The mean server's work | 0.80 s | 0.83 s | 1.59 s |
| Of that, forces and tree | 0.34 and 0.32 s | 0.35 and 0.34 s | 0.69 and 0.60 s |
| Its waits for migrants and for the top of the tree | 0.29 and 0.40 s | 0.36 and 0.70 s | 0.56 and 0.90 s |
| The slowest server's work, at the median | 1.62 s | 1.81 s | 3.23 s |
| Bytes sent a particle-step, and of those between labs | 5.9 and 4.0 | 6.1 and 3.9 | 4.8 and 3.2 |
| The busiest server's peers | 92 | 95 | 96 |
| Simulated time a day | 3.4 Gyr | 2.2 Gyr | 1.0 Gyr |

- **The step grows by 1.26 times from 600 servers to 1,000, which misses the target of 1.15.** The mean server's work and bytes grow by only 4% and 2%. Each step waits for its slowest server, which takes twice as long as the mean. Twelve steps that vary from 1.0 to 3.5 s make this ratio uncertain by about 0.15.
- **A particle takes 0.79 times as long with 4.4 billion as with 2 billion,** the failure included. That failure left a gap of 5.2 s. The longest gap, 12.5 s, was step 5, in which the balancer makes its first large move.
- The run on 600 had one epoch that no fault caused, when a server was called very slow in step 4.
- Seen from outside in the first steps of the largest run, the median machine used 60% of its core and 60% of its 4 GiB, with the page cache. The highest figures were 84% and 87%.

N and the identity sum were right in every commit. At step 39 of the largest run, the force error of 300 particles was 2.9e-4 at the median and 1.3e-3 at the 99th percentile.
A count, a list of IDs beyond 2^32, two cutouts and two profiles agreed with a sample and with each other. No machine could hold an export to compare them with.
The run of 2 billion was repeated for nine steps with a power loss in step 6, and gave the same digests. The largest run's digests were compared with nothing.

## Ten billion particles: a projection

The default step of `merger` is 0.029 Myr with 10 billion particles, so 10 Gyr take 350,000 steps. On 2,000 such machines each holds 5 million particles.
Scaling the largest run by its particles, and by another 1.3 for the doubled pool, gives about 4.9 s a step, or **20 days without faults and queries.**
The working day's step was 2.9 times the healthy one on 600 machines, though part of that has since been mended. That would make two months.
