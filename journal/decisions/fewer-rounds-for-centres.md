# Fewer rounds for `centres`

**The problem.** In two days on 80 machines, a plain `centres` took 2.6 and 3.2 s at the median, and 8.6 and 12.3 s at the 99th percentile. It set the tail of the wide queries.

## Where the time went

Each round of scans waits for its slowest server. We traced 40 queries like the day's, in a merger of 8 million particles with the softening 0.01. A third took 12 to 22 rounds.
Their spheres began small, so each cube about them was taken whole, and brought a few hundred particles where 16,384 were allowed. Every move or widening then left that cube and cost another round. Some rounds fetched what the sphere already had.

| Change | Rounds: median, mean and most | CPU of the pool |
|---|---|---|
| Before | 7, 9.0, 22 | 356 ms |
| A whole cube is widened until it is full, and a sphere at rest in one draws no more | 5, 6.4, 12 | |
| Also, neighbours are kept in order as they are found, and a census is planned by counting | The same | 318 ms |

The two rules of the second row were not measured apart. In profiles, the search for neighbours fell from 23 to 19% of the query, and the plan from 5 to 2%.
Of the 40 answers, 27 kept their bits. The others kept their radii, and one centre moved by more than a thousandth of its radius, by 0.03. This has not run on real machines.

## What stands in the way

**The queues, and not the scans.** In those two days, 3,006 and 4,893 wide pieces were slow. They cost 6 and 5 ms at the median, and had queued for 0.74 and 0.85 s, since a server that never waits holds wide work back until it is overdue.
In a local day of three such servers with no delays, profiles, histograms and pictures all took 1.0 s at the median, which was that limit.

**The CPU of queries has no one large part.** These are shares of all CPU time in a minute of `bench/share_of_the_day.py`, with three servers of two million particles.

| Work | Share | Its greatest part |
|---|---|---|
| The step | 74% | |
| Wide scans | 6.0% | Unpacking, 1.3% |
| Sorting and rebuilding | 4.2% | Copying, 0.8% |
| Putting answers together, which 80 servers would share | 7.3% | The neighbours of `centres`, 1.7% |
| The loop, the network and HTTP | 6.1% | Copying, 0.4% |

**Small queries.** About 3% took over a second, where the target allows 1%. By their times, they fall into three groups, and no one group would meet the target.

| When | Why, by our reading | What could be tried |
|---|---|---|
| In the first seconds of a new `latest` | A late server begins to hurry its sorting only as the step becomes the latest | Hurry a second or two earlier, at the cost of idle time that it might have used |
| Within 3 s of a crash | Backups must read the dead owner's logs | Indexing logs ahead [cost ten times what it saved](what-researchers-cost.md) |
| Cutouts through a few front servers, all day | Those servers or their links are slow | A client could prefer the servers that have answered quickly |

Five rounds remain: a count, the sample, the census, the local samples and the sums. A selection with no peak still takes about ten, since its sphere widens a step at a time.
