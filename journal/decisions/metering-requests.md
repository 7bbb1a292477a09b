# Metering every request

## The problem

An independent review attacked four one-thread servers of `--memory 1GiB` with one read-only token. Bodies of 2.4 MB of commas took the run from 8.3 steps a second
to 0.4, and the servers to 1.7 GB. Repeating `GET /v1/history` left 0.9 steps a second, and JSON cutouts of 100,000 IDs left 3.2. Only queries about particles were metered,
and only after their parameters had been parsed. Request threads also had a higher priority than the run.

The review did not trace the cutouts. We found three causes, from each thread's CPU time and from the code:

- **Every answer was computed and then thrown away.** The bodies of a token's waiting requests counted against the same limit as its answers, so no large answer ever fitted.
  All 49,973 requests of one flood got 429.
- **They counted as small queries,** whose thread outranks the run. It took 22% of each core, and the request threads took 32%.
- **Work could start in every short wait of a step, whatever the debt,** and then run on into the step. In the same way potentials took 21% of each core, though bulk work has a share of 2.5%.

## What we built

The HTTP server has one meter for all routes (`platform/http/meter.h`). Each token has a bucket of CPU seconds, and so has each address, for what happens without a valid token.
A request waits, unread and without a thread, until its account is out of debt and has fewer than 16 requests at work. That replaces the limit on a token's waiting queries.
Handlers reserve room for a large answer before they compute it. [The manual](../../docs/reference/limits.md#limits-for-each-token) has the rules.

The scheduler stays, since it shares each server between all tokens' scans, whichever server they asked. It got a second bucket for work that overruns a wait.

We rejected these on paper:

- **Refusing at once.** A client that ignores `Retry-After` would reconnect in a loop, and an ordinary client would see refusals for a debt of a second. Waiting costs nothing.
- **Priority alone.** Linux shares a core between threads, so 256 of the lowest priority outweigh the one that computes. The review also tried it, and the commas still halved the pace.
- **A lower priority for the thread that serves the connections, or a pause in accepting.** Either would make the operator wait behind strangers.

## Operators' tokens

At first we did not meter them, because the status must work during an attack. But the printed link to the live page carries one, so it is the token most likely to leak.
Now only signed requests are exempt, and the command line signs whenever it has a folder. A force check with a token is bulk work. An operator's token has a second account
for the status, since a place at the head of its queue would not help: 16 requests can leave a debt that lasts far beyond the 10 s that a request waits.
It keeps its ordinary priority while it has half of its savings, so that light use on a busy machine is as fast as before.

## What went wrong on the way

- We first charged a request only if the step was computing when it began or ended. The history flood then still took 13% of each core. Now all of a handler's time counts while a run advances,
  and the flood takes 4%. Only sending is free while the step waits, so that downloads can use that time.
- With the meter alone, the JSON cutouts still took 18% of each core as small queries. As wide queries they took 13%, and left 81% of the pace. So we also charged their encoding to the token.
- A flood of pins left 74% of the pace, because its cost falls on the other servers' disks. A pin now has a fixed price.
- We first thought of counting answers that are not yet computed against the limit for all tokens. A burst of pictures would then have held up everybody's small cutouts.

## Figures

`bench/floods.py` floods each of four servers, on a core each, with 1.6 million particles. Another token asks for small cutouts meanwhile. The pace is that of 16 s, as a part of the pace in the 8 s before
the flood. There was one run of each, on a machine that was busy with other work, so allow about five points either way.

| Flood | Pace before | Pace now | Most memory before | Most memory now |
|---|---|---|---|---|
| Commas | 1% | 102% | 2,245 MB | 674 MB at most |
| History | 8% | 88% | 639 MB at most | 371 MB at most |
| JSON cutouts of 100,000 IDs | 15% | 85% | 1,126 MB | 371 MB |
| Tracks of 100,000 IDs | 89% | 88% | 639 MB | 674 MB at most |
| Potentials | 80% | 97% | 264 MB | 675 MB |
| Large cutouts | | 84% | | 674 MB |
| Pins | | 98% | | 371 MB at most |

The floods followed one another in one pool, so "at most" marks a peak that an earlier flood had set. The other token got every answer, now within 0.2 s, and before within 17 s.
Without any queries the run was 5 to 13% faster than just before these floods, so against that pace the JSON cutouts leave 81% and the large cutouts 76%.
No track of the flood was finished in its 22 s, before or now.

An earlier run, without the charges for encoding and for pins, had further floods. The status left 91%, the metrics 97%, long polls 85%, pictures 86%, downloads 90%, long URLs 101% and the page 87%.
A wrong token left 99%, against 70% before. Its memory peaked at 754 MB. Clients that hang up at once left 85%, at about 2,800 connections a second to each server. The meter cannot limit those: a trial with four times as many
gave the thread that serves connections 25% of each core.

### Floods with an operator's token

These were measured later, in the same way, for 24 s or more. The operator asked for the status with the flood's own token, and another token asked for cutouts and tracks. Both got every answer.
Other programs took up to 17% of the cores, and 15% while the pace without queries was measured for the first five rows, so their second figure is too high by up to ten points.

| Flood | Of the pace just before | Of the pace without queries | The operator's status, median and slowest |
|---|---|---|---|
| Commas | 96% | 96% | 5 and 26 ms |
| History | 96% | 97% | 7 and 28 ms |
| JSON cutouts | 96% | 91% | 8 and 36 ms |
| Tracks | 87% | 89% | 6 and 40 ms |
| Force checks | 88% | 92% | 6 and 30 ms |
| Status | 83% | 81% | 303 and 1,539 ms, with the watcher on the flood's own overloaded core |

### Large cutouts

The scan that counts a cutout also brings up to a million particles, here 16 MB, and most of the flood's cutouts were refused after that.

| Attempt | Of the pace without queries | Answered and refused |
|---|---|---|
| Charge every first scan to the token | 96% | 0 and 232: the refused ones' debt stopped the admitted ones |
| Charge it only if the cutout is admitted | 78% | 38 and 243 |
| And bring next to nothing while the token has bulk work (chosen) | Not known | 37 and 244 |

The last run gave 98%, but other programs took 29% of the cores before the flood and 7% during it. Its 5.1 steps a second are no more than the 5.2 of the second attempt.
So these runs did not show that this flood leaves 80%. [Later ones](#all-floods-again-with-the-ordinary-priority-for-light-use) left 86% or more of the pace just before.

### Tracks

The flood's tracks do not finish because of their size. One of 99,999 IDs through ten steps took 17.7 s alone, and 17.8 s before the meter, and the flood has twelve under way.
Tracks of three IDs took a median of 37 ms during that flood. The first track of 1,000 IDs through those steps took 15 s, and 20 s before the meter.

### Ordinary use

`bench/query_load.py` put the working day's 200 researchers on three one-core servers with 900,000 particles for 35 s, which overloads them. There was one run of each, on a busy machine.
The run with the meter was made before operators' tokens were metered, and before the changes to first scans and overruns.

| | Before the meter | With it |
|---|---|---|
| Refused at the first try | 31 of 720 | 0 of 769 |
| Small queries, median and 99th percentile | 49 and 719 ms | 57 and 710 ms |
| Wide queries | 8.3 and 23 s | 1.8 and 11 s |
| Status, median | 11 ms | 18 ms |
| History, median | 19 ms | 70 ms |
| Two exports just afterwards | 8.2 and 5.9 s | 6.6 and 5.0 s |

We then ran the present code and the old side by side on the same crowded cores, with 400,000 particles and 20 researchers who think five times as fast. Neither refused a query.
The medians, before the meter and now, were 158 and 258 ms for small queries, 849 and 996 ms for wide ones, 2.1 and 1.5 s for large cutouts, 13 and 76 ms for the status, and 21 and 356 ms for the history.
So a researcher's status and history are clearly slower on a busy machine. The likely cause is the lowest priority of their threads, so every lightly used token
now keeps the ordinary priority, as all did before the meter.

In one further run of the 200 researchers, other programs left the run a seventeenth of its pace, and 293 of 459 queries were never answered. We have no such run of the old program.

### One slow export

One export just after such a load had taken 24 s. We suspected the debt for overruns, and were wrong. A log of the buckets, whenever work was held back, showed that the bulk class never had less than 0.44 s of its
0.5 s for overruns. The export waited for the ordinary buckets, which the load had left at -2.2 s for wide work and -0.9 s for bulk work. Those are older than the meter. Until they are paid back,
an export lives on the step's idle time, which varies: four more exports after that load took 1.4 to 6.6 s. After the run at a seventeenth of the pace, the two exports took 23 and 9.8 s, much like the first sighting.

The overruns are now counted for each token all the same, because a unit test shows how one token's long pieces could keep all others from the idle time. On a pool it made no clear difference:
an export after a flood of potentials took 7.2 s, against 6.1 s with one bucket for all, and 6.6 s before the meter.

### Cut connections in the test

The test's own connections were sometimes cut. We starved it of CPU time and logged why the servers closed each. The client, with a thousand Python threads, had sent nothing on them for the
10 or 30 s that a server allows. The test now fails on any cut, unless that request was sent after its deadline.

### All floods again, with the ordinary priority for light use

These ran at 63e04de, on three servers with 1.2 million particles, for 20 s each. The machine was crowded: other programs took up to 30% of the servers' cores in the first six
rows, and under 10% in most others. Each cell gives the pace as a part of that just before the flood, and then of that without queries, which was measured once for each pool.

| Flood | A researcher's token | An operator's token |
|---|---|---|
| Commas | 94%, 89% | 113%, 99% |
| Large cutouts | 86%, 89% | 86%, 86% |
| Tracks | 99%, 85% | 92%, 90% |
| Potentials | **15%, 13%** | **77%, 79%** |
| Large cutouts again, just after the potentials | 95%, **62%** | |
| History | 94%, 106% | |
| JSON cutouts | **79%**, 88% | |
| Status | 90%, 89% | |
| Metrics | 90%, 87% | |
| Long polls | 81%, **78%** | |
| Pictures | 99%, 95% | |
| Downloads | 96%, 94% | |
| Pins | 90%, 86% | |
| Long URLs | 83%, 86% | |
| The page | 95%, 90% | |
| A wrong token | 99%, 97% | |
| Hang-ups | 81%, 85% | |

No server used more than 660 MB. The other token got every answer, within 0.9 s except during the researcher's flood of potentials, when it waited up to 9 s.
In that flood the step had 14% of the cores, bulk queries 11% and other programs 30%, and about a fifth was idle. So the run was waiting for something. We have not found what.
We then ran that flood three times in a new pool, while other programs took only 2% of the cores. It left 90, 86 and 106% of the pace just before, and the other token waited 70 ms at most.
That suggests the crowded machine, but does not prove it. We did not repeat the operator's potentials, the JSON cutouts or the long polls.
**So the goal of 80% under every flood has not been shown.**

### On quiet virtual machines

Four virtual machines each ran some of the floods at 407ee37. Each cell gives the pace as a part of that just before the flood, and then of that without queries.
The second figure also counts what the other researcher costs, and one machine's pace without queries was clearly measured too low.

| Flood | Each run |
|---|---|
| Large cutouts | **77%**, 82%; 88%, 84%; 91%, 82% |
| Tracks | **78%, 75%**; 85%, **77%**; 89%, 95% |
| Long polls | 80%, 97%; 87%, **78%**; 91%, 82% |
| JSON cutouts | 81%, 104%; 87%, 84%; 87%, 83% |
| Pictures | 87%, **76%**; 90%, 83%; 90%, 86% |
| Metrics | **78%**, 95% |
| Hang-ups | **76%, 67%** |
| All others | 89% or more, 82% or more |

Large cutouts took the servers to **1,190**, 947 and 763 MB, against `--memory 1GiB`.

### The memory of large cutouts

All of the growth came in a flood's first eight seconds. A token's 16 requests began together, before any of them was known to be large, so each had a full first scan.
Each then kept its 16 MB while it waited for its turn, and copies of them lay in the holders and the network's queues. The heap never shrinks.
The run also fell from 7.0 to 1.4 steps a second for five seconds, while the event loop took a quarter of each core.

Now only two cutouts on a server have a full first scan at a time. We did not shorten every first scan, since that would cost ordinary cutouts a second round.

| | Before | Now |
|---|---|---|
| Peak of four servers that used about 330 MB before the flood | 760 to 863 MB | 405 to 436 MB |
| Growth of the server in `test_token_limits.py`, which allows 128 MiB | 295 MiB | 18 and 21 MiB |
| Steps a second in the flood's first measured seconds, against 7.0 to 7.7 without queries | 1.4 | 6.6 |

### Long polls

Every new view of the pool woke all 256 waiting threads, which took 6 to 8% of each core. Now the event loop tests their conditions, and wakes only those that have news.
Those threads now take under 3%. The step's share of the cores rose from 53 to 56% to 62%, and the pace from 5.4 to 5.9 steps a second to 6.1.
The 6% that the HTTP thread takes remains: it refuses the connections beyond the token's 256 requests, at the expense of their address.

### Strict priority

We switched the threads of running servers between their niceness and `SCHED_IDLE`, from outside. The figures are steps a second, on cores that other programs left alone.

| Threads in the idle class | Flood | With niceness | With `SCHED_IDLE` |
|---|---|---|---|
| Wide, bulk, indexing, and heavily used tokens' requests | Large cutouts, after their start | 6.8, 6.8 | 6.8, 7.0, 7.0 |
| | Tracks, after their start | 6.4, 7.0 | 6.0, 6.8, 7.0 |
| | Long polls, before the change above | 5.4, 5.9, 5.4 | 6.4, 5.6, 6.1 |
| Bulk, and heavily used tokens' requests | Large cutouts | 6.6 | 6.6 |
| | Tracks, with a new token each time | 4.0 (the pool's first), 5.2 | 6.4, 5.9 |
| | Long polls | 6.1 | 6.3 |

With the first set, the other researcher's slowest small cutout took 1 s or so in four of nine periods, and at most 49 ms with niceness. It probably waited for indexing.
The second set may help against tracks, but niceness alone gave 5.8 to 6.3 in the next pool. Niceness 19 for bulk work gave 4.5 (the pool's first), 6.2 and 6.1 there.
A thread in the idle class also gets under 1% of a core while the step computes, which is less than any class's share, and it can hold a lock that the step needs. **We kept none of these.**

So tracks still leave only about 80%. Their pieces of work are long, because `holder/selector.cpp` searches a block once for each ID, and they run on into the step.
Their answers are also encoded on the request's own thread, outside the scheduler.

### The floods after those changes

We repeated the floods on quiet six-core virtual machines, for 30 s each, once queries had been given a [lower priority](priority-of-queries.md).
Each figure is one run's pace, as a percentage of the pace just before the flood. Figures over 100 show how noisy so short a run is.

| Flood | Each run | Flood | Each run |
|---|---|---|---|
| Tracks | 96, 85, 86 | Metrics | 85, 85, 93 |
| Potentials | 117, 96 | Long polls | 96, 94 |
| Large cutouts | 116, 102, 97 | Pictures | 102 |
| JSON cutouts | 107, 86 | Downloads | 91 |
| Bodies of commas | 86, 110 | Status | 93 |
| History | 112 | Force checks | 110 |
| Pins | 90 | A wrong token | 100 |
| Hang-ups | **63, 68** | | |

No server used more than 654 MB, against `--memory 1GiB`. **Every flood of requests left 85% or more, but a flood of connections that hang up at once did not.**
The kernel's work for those comes before anything that we can meter. In one flood of long polls with an operator's token, 57 of the watching clients' requests were not answered with 200.
A repeat of 10 s on the development machine showed which: status requests with the flooded token itself got 429 (19 of 20), while all 40 requests with another token were answered.
That run kept 80% of the pace just before it, and 69% of the pace without queries.

## What the security changes cost

The budget for all of them together, with the meter, was 3% of the steps an hour. We timed 488c0e0, which has none of them, and 63e04de in turn, on an otherwise empty virtual machine
with 32 AMD EPYC cores. The newer commit also has changes to storage, which this does not separate. The pool had 24 servers of 2M particles, and 200 researchers:

    bench/working_day.py local --no-faults --no-speeds --no-delays --no-check-answers --evolve-seconds 0 --seconds 75 --seed 811

Each cell gives the old program and then the new one. The host was short of CPU time during the fourth pair: the machine's cores waited 201 and 31 s for it, against under 3 s before.

| | Pair 1 | Pair 2 | Pair 3 | Pair 4 |
|---|---|---|---|---|
| Steps an hour | 1,920, 1,872 | 2,016, 2,016 | 2,064, 2,016 | 1,872, 1,824 |
| Longest gap, s | 4.0, 4.1 | 2.7, 2.8 | 2.6, 3.7 | 4.1, 4.9 |
| Small queries, median, ms | 14, 14 | 13, 12 | 13, 12 | 18, 18 |
| Small queries, 99th percentile, s | 2.6, 6.7 | 1.1, 4.4 | 1.8, 0.6 | 3.1, 6.6 |
| Wide queries, median, s | 0.51, 0.62 | 0.42, 0.58 | 0.44, 0.49 | 0.60, 1.16 |
| Wide queries, 99th percentile, s | 3.8, 5.5 | 3.5, 3.7 | 3.3, 4.3 | 3.5, 9.0 |
| Centres, median, s | 0.6, 3.0 | 0.7, 2.5 | 0.9, 2.3 | 1.2, 6.0 |
| Large cutouts, median, s | 3.8, 3.4 | 3.2, 3.4 | 3.5, 3.4 | 6.1, 5.4 |
| Status, median, ms | 5, 4 | 4, 3 | 4, 3 | 5, 5 |

**The new program made 1.8% fewer steps on average,** and the medians differ by 1.2%. No pair lost more than 2.6%. But one step is 2.5% of so short a run, and the old program's runs
differ by 10%, so four pairs do not rule out a cost somewhat above 3%.

Neither program refused any of its more than 6,000 queries, and all were answered. In the new program's last run, two found their server unreachable at the first try.
**Wide queries became slower in every pair,** and centres took about three to five times as long. We suspect the new limit on work that overruns a wait, and have not tested that.
