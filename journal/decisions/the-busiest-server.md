# The busiest server's bytes

**The problem.** The busiest server sent about 2.5 times the mean bytes of a step. With many cores and 1 Gbit/s, that server's link sets the pace.

## Why it sends so much

- **It owns the most particles.** In the calm steps of eb82e7a on 80 machines, the busiest sent 1.9 to 2.0 times the mean, and the largest owner had 2.0 times the mean count.
  In a later run with mixed speeds, a server's bytes and particles had a correlation of 0.88.
- **We first blamed the halo,** whose particles are cheap. But at equal speeds, `bytes_bench --ic merger:n=40e6 --servers 27` gives the largest owner only 1.11 times the mean count, and the busiest 1.16 times the mean bytes.
  Counting a particle as 300 or 1,000 units of work in place of 80 gave 1.14, and made the most loaded server's work 11 and 18% too large. The large owners are mostly the machines that measure as fastest.
- Ratios of 3 to 5 come in single steps. We take those to be whole slices for new backups, moved cuts, large answers, and two steps' records that are counted in one. We have not changed those.

## What we tried

These are means of 120 steps and six seeds on the balancer's model pool, with 80 noisy servers and two galaxies. Each cell has the largest count over the mean, and then the step over the ideal one.
The model has no limit on links, so it shows only what a rule costs.

| Rule | Speeds 1.8 apart | Four servers twice as fast | The same, and half the pool slowed |
|---|---|---|---|
| None | 1.78, 1.657 | 2.78, 1.629 | 3.61, 1.726 |
| Rate the fastest lower, by 2% of the pool's speed in all (63182c6c) | 1.73, 1.659 | 2.07, 1.649 | 2.54, 1.751 |
| The same, by 4% | 1.72, 1.662 | 1.83, 1.670 | 2.24, 1.762 |
| **A ceiling of 1.5 times the share of a server at the upper quartile of speed** | 1.71, 1.650 | 1.66, 1.658 | 2.39, 1.738 |
| A ceiling of 1.35 times | 1.58, 1.653 | 1.50, 1.670 | 2.18, 1.745 |
| A ceiling of 1.25 times | 1.48, 1.664 | 1.39, 1.675 | 2.03, 1.751 |

The ceiling flattens more for the same cost, since it also covers a fast server in a cheap region. With 1.5, all 23 cases of `balance_model 80 SEED summary` stayed within 2% of their times, for two seeds.
It applies from 32 servers on. Afterwards we let it rise where a quarter of the particles are far cheaper than the mean, since their owners must then have many.

**It costs up to 2% where bytes are free,** and its gain on limited links has not been measured. In a pool of which half is slowed, the fast half still sends well over the mean, as it should.
