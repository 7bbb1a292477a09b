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
Handlers reserve room for a large answer before they compute it. [security.md](../docs/security.md#limits-for-each-token) has the rules.

The scheduler stays, since it shares each server between all tokens' scans, whichever server they asked. It got a second bucket for work that overruns a wait.

We rejected these on paper:

- **Refusing at once.** A client that ignores `Retry-After` would reconnect in a loop, and an ordinary client would see refusals for a debt of a second. Waiting costs nothing.
- **Priority alone.** Linux shares a core between threads, so 256 of the lowest priority outweigh the one that computes. The review also tried it, and the commas still halved the pace.
- **A lower priority for the thread that serves the connections, or a pause in accepting.** Either would make the operator wait behind strangers.
- **Metering operators' tokens.** They can already ask for a force check, which is not metered, and the status must work during an attack.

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

For ordinary use we put the working day's 200 researchers on three servers with 900,000 particles for 35 s, which overloads them. One query of 755 was refused, against 126 of 707 before.
But the machine was busier in the run with the old program, so that shows only that nothing got much worse. Two exports of a step just after that load took 24 and 8.3 s, against 7.5 and 6.8 s before.
We suspect that the first waited for the bulk class's overruns to be paid back, and have not traced it.
