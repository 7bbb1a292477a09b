# Scaling to 2,000 servers and beyond 2^32 particles

## The problem

The design must serve 10 billion particles on up to 2,000 servers, and no run had more than 700. We expected the links to run out, and every server's traffic to grow with the pool.
A run on 1,000 machines is too costly to repeat, so we first looked for what would break: in the code, in the balancer's model, in the simulator, and in the logs of [600 machines](../trials/the-day-on-600-machines.md).

## 4.4 billion particles on 1,000 small machines

We expected an overflow, and found none. Totals and IDs have 64 bits, and 32-bit indices stay within one server. The nearest limit is that of the histograms' mass sums, which have room for 2^34 particles.
Unit tests now cover the model's last IDs, the forces in its densest part, and admission. These things would have gone wrong instead.

| What | How we knew | The change | Its gain |
|---|---|---|---|
| The balancer allows 800 bytes of disk for each copy of a particle. At 4.4 million on 8 GiB, that gave every server the same count, whatever its speed | Arithmetic, then `balance_model 200 SEED heavy` | The disks of a large pool count as up to twice as large, until they hold 1.5 times the run | The settled step fell by 18% and 16% in two seeds. The first 40 steps, which now move more, fell by 4% and 11% |
| A run's first copies passed through the gateways, since links open only after they have carried much | One of 600 machines forwarded 276 MB in step 1, which took 14 s | Links to the backups open while the particles are generated | On 40 simulated servers step 1 fell from 6.5 to 5.6 s, in builds that differed in other ways too |
| `watch-forces` gave each server 40 s. Its sample grows with the pool, and would take 30 s of a whole core | Arithmetic | The time grows with the number of pairs | Not measured |
| Every new configuration made each server verify all tokens again | Servers with a tenth of a core stood still for 0.9 to 1.7 s, ever longer as 200 tokens were issued | [A bug](../bugs/closed/append-brought-no-tokens.md) | That was 62% of the loop's time while a local pool issued 100 tokens |

## 2,000 simulated servers

At first 1,000 servers took 14 GB, and 2,000 would have taken over 50. Each kept several plans, and every other server's state for six steps. Fixed cuts did not help, since their plans change too.
A server now keeps only the two parts of each state that it needs later, and the simulated servers share their plans. 600 servers then took 2.6 GB in place of 5.4, and 2,000 take 20 GB and 25 minutes.

In 40 labs of 50, a group and its gateways take 88 links, and the limit was 96. That leaves too few even for a server's backups. A server may now have 28 beyond those of the groups, which changes nothing up to about 1,150 servers.
We did not run 2,000 servers with the old limit. The aim of 96 peers would need a third hop, since no two-hop layout of 2,000 has fewer than 88 links.

`bench/scaling.py` repeats this comparison. We ran it with one seed, before links to the backups were opened early.

| | 600 servers | 2,000 servers |
|---|---|---|
| The busiest server's peers | 100 | 125 |
| MB that the mean server sends in a step | 13.45 | 15.12 |
| Of those, records | 6.32 | 5.44 |
| Cells and migrants | 4.88 | 5.39 |
| Packets forwarded for others | 1.62 | 2.59 |
| Summaries and states | 0.60 | 1.64 |
| Packets in a step | 183 | 217 |

The bytes grew 1.12 times, and that flatters the result. Records must be the same at both sizes, and differ only because the seven to nine counted steps do not begin and end at the same phase. With equal records the growth is 1.19.
The sizes of cells and summaries are modelled, and the model's summaries grow in proportion to the pool. So beyond 2,000 servers the summaries and the forwarding would need a third level.

## Five million particles a server, with faults and guests

Ten billion particles on 2,000 servers are five million each. We simulated that share with a fault every 10 s, and a guest that leaves and another that joins every 15 s. There is one seed, with even speeds and no queries.

    driftwell_day --servers 600 --particles-per-server 5000000 --even-speeds --no-queries --healthy 30 --slowdown 0 --day 60 --fault-every 10 --guests 2 --guest-every 15

**Only the day of 600 servers ended, so the target for 2,000 is not shown.** That of 2,000 had not finished its first step when we stopped it, after 18 minutes of CPU time.

| 600 servers, 3 billion particles | Result | Target |
|---|---|---|
| A calm step, where the ideal one is 0.9 s | 1.5 s | |
| The mean step with six faults and four exchanges of guests | 2.7 s | |
| The longest gap between commits | 4.9 s | |
| The busiest server's peers | 107 | 128 |
| The leader's share of a core, beside its slices | 27%: 10.5% for packets by the model, and a measured 12.3% in its loop and 4.3% for plans | 50% |

Each fault ended one epoch, and no guest did. Two servers of one lab failed within 10 s, and the leader then left the whole lab out for a while, which was wrong but harmless.

The faults bind first, since they take over two fifths of the time. The leader is next. If its loop and plans grow in proportion to the pool, it needs two thirds of a core for 2,000 servers, which would **miss** the target.
That is an extrapolation from times on a crowded machine, which include the simulator's overhead. The peers had only three to spare at 2,000 without faults, and faults added two here.
