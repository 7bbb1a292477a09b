# The priority of queries

Wide queries, bulk queries, indexing and background work run at niceness 15, against 5 for the step. [Giving way](giving-way.md) later added pauses, and moved two of them to 10.

## The problem

Every step waits for its slowest server. On 80 virtual machines the researchers took only 7% of the cores, but cost 30% of the steps, since each burst of their work made some server the slowest.
Those four threads had niceness 10, so each could take a quarter of a core from the step, and together over half. Linux's idle class, `SCHED_IDLE`, gave a quarter more steps there, but a third fewer wide answers.

## Options

We played the working day without faults on five local servers of 1.5M particles, with 200 researchers, and switched the option every 15 s. Each got 60 s in all.
So small a pool hardly shows its slowest server, and the machine was shared. So we also read from the kernel how long the step's thread waited for its core in each second, as a part of its CPU time.
The 98th percentile of that is about what the slowest of 80 servers would meet. Work that one option delays falls into the next one's period, so the queries' times are rough.

Each cell gives a run from before served steps and wide queries were made cheaper, and one from after.

| Option | The step's wait, mean | Its 98th percentile | Mean step, s | Wide queries, median, s | Their 90th percentile, s |
|---|---|---|---|---|---|
| No researchers, in the run's first seconds | 12, 13% | 40, 39% | | | |
| Niceness 10 | 33, 24% | 90, 60% | 0.591, 0.569 | 0.40, 0.39 | 0.9, 0.9 |
| **Niceness 15 (chosen)** | 24, 20% | 48, 44% | 0.572, 0.537 | 0.38, 0.36 | 2.0, 1.5 |
| Niceness 19 | 23, 20% | 37, 38% | 0.558, 0.559 | 0.45, 0.43 | 1.2, 1.4 |
| `SCHED_IDLE` | 17, 17% | 29, 29% | 0.517, 0.523 | 0.44, 0.37 | 1.3, 2.0 |
| Niceness 10, and the scheduler makes work wait up to 1 s for idle time | 31% | 80% | 0.593 | 0.42 | 1.2 |

The mean steps are uncertain by about 0.012 s. Small queries had a median of 0.07 to 0.08 s and a 90th percentile of 0.17 to 0.22 s with every option.
The last option also charged only the part of a piece that overlapped the step. It gained nothing: pieces that start in a wait still run on into the step, and background work does not pass through the scheduler.

**`SCHED_IDLE` is the fastest for the run, and we did not choose it.** Beside another busy program of the same scheduling group, a thread got 9.4% of the core at niceness 10, 3.1% at 15, 1.3% at 19 and 0.25% in the idle class.
To index a step would then take over a minute, and repairs and audits would starve as well. An unprivileged thread cannot leave that class, and it may hold malloc's only lock while it waits.
A busy program in another group did no such harm in one run. So the idle class may suit a server that has a control group to itself.

## The slowest small queries

On 80 machines, 99% of the lists of IDs took up to 20 s, with 8 never answered. They fell into two periods. The logs do not say what a query waited for, so both causes are inferred. A unit test reproduces each.

- **Indexing fell behind.** Three published steps in a row answered no list of IDs until 27, 21 and about 10 s after they were published, while most queries about regions were answered. The slowest server waits for a fifth of each step,
  in short pieces. So most of its indexing ran on into the step, and the debt for that kept it from the idle time too. In the test, it indexed 31 of 110 slices in time. Publishing now has no such debt, and it indexes all of them.
- **Maps outlived a repair.** A server that was asked about a slice which it no longer held found that out only at the head of its queue for indexing. It now passes the question to the other holder at once.

Faults still make small queries slow. When one of five local servers with 1M particles each was killed, those of the next four seconds took up to 4.5 s, probably because the backups had to rebuild its slices for each step in use.
A client whose own front server is paused waits for its timeout of 10 s.

## Telling the balancer

We left `ServerTraits::other_cpu_s` empty, and did not try it on a pool. What queries take during a step is already part of the server's measured speed. On the 80 machines, a server's CPU time beyond its busy time
had a correlation of 0.55 with that one step later, but only 0.19 with that six steps later. Slices would mostly move after the load had gone.
