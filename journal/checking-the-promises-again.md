# Checking the promises again

After the bugs of 951aeee were fixed, an independent tester, who wrote none of the code, repeated the campaigns of [the list of promises](../docs/promises.md#repeating-the-check).
Every server was a process of its own, and no limit, workload, seed or check was changed. This entry has every campaign that was begun. None was run twice on one commit.

Two campaigns at a time shared six cores of a busy machine, so the times are rough. Seed 521 is new: `--extra one restores hangs sectors clocks limits --seed 521 --particles 6000`.

## At 48cfc64

| Seed | Campaign | Faults | Requests | Result |
|---|---|---|---|---|
| 301 | One run, further clients and a crowd | 38 | 26,433 | Passed |
| 304 | The same with `--disk 300MB` | 20 | 19,374 | **Failed:** P33 (8 of 1,751), P34 (143 of 1,256) and P38 (70 of 2,341) |
| 212 | Several runs, three substeps | 5 of 30 | 13,338 | **Failed:** lost kept steps were not back within 120 s |
| 521 | Restored machines, hangs, bad sectors, wrong clocks and a lowered limit | 15 | 24,867 | **Failed:** P33 (8 of 1,788). Hangs also cost 7.3 to 7.6 s, which breaks P15 |
| 201 | One run, all ordinary faults | 40 | 18,385 | Passed |
| 213 | Several runs, `--disk 100MB` | 22 of 30 | 23,135 | **Failed:** a lost kept step was not back within 120 s. Also P33 (63 of 1,527) and P34 (18 of 783) |

No answer had wrong contents, no server crashed, and no server went back past a commit. A campaign that stalls ends there, so its remaining faults and its final reading were not checked.

## What broke, and why

**Named steps on small disks (P33, P34).** These are two known issues: [a step that a status shows is gone](bug-shown-step-is-gone.md), and [a named step gets a 429](bug-named-step-is-refused.md).
With seed 304 the first 410 came while the fullest disk was 42% full.

**A track ended after `latest` (P38).** While `latest` was step 1591, `/v1/tracks?from=1736` ended with the kept step 1800, and named it. For three more seconds `latest` gave 1591.
This came with [the fix for tracks](bug-tracks-denied-a-kept-step.md). The tester first took it for a mistake of the checker, but the system was changed and the checker was not.

**One full disk cost all readers their steps (P33).** With seed 521 the leader was restarted with a `--disk` below what it stored. The pool then refused named steps and pins, although its other disks were under 20% full.
The room for readers was worked out from the fullest disk. A disk that had shrunk was left out of that, but only a leader that had seen its earlier size could know.
On five servers, 39 of 40 named steps got a 429. None did if the limit stayed as it was, or if the server was not the leader.

**Lost steps came back too slowly over a slow link (P13, P65, P66).** With seeds 212 and 213, two disks were lost while one server had a link of 10 Mbit/s. [That link set the pace](bug-slow-link-sets-the-pace.md):
with seed 212 a step took 0.3 to 1 s, and 8 kept steps were still lost when the time was up.

**One run's lost steps held back another's (P66, P68).** With seed 213 the main run had lost 111 steps, and got one back every 25 s. Its replays always took both places for restoring.
So a side run's kept step had no replay after 120 s, although a client kept asking for it, and its alert said that it was being recomputed.

## Seen, but within the promises

With seed 201, about 120 epochs ended because a server had found a damaged copy, for minutes after the damage. Most cost a few milliseconds.
The run also stood still for 15 s several times while a restoring replay had its turn.
