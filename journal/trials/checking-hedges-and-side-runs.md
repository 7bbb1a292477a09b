# Checking hedges, sorted steps and runs side by side

This is an independent check of what version 0.6.0 added last, by someone who wrote none of it. It follows [the earlier checks](checking-the-promises-again.md).
All pools were processes on two to four cores of a busy machine, so it says nothing about speed or about the bound on gaps.

## What is promised

| Feature | The promise, from the five promises, the guides and the changelog | Checked by |
|---|---|---|
| Hot slices | They change no bit, never count as a copy, and serve only a version that the store holds | All digests against `evolve`, and the disks after a power cut, less any one machine |
| Hedged walks | They change no bit, and a helper that dies holds up no step for good | `slow_holders.py`. The other campaigns hedge at random |
| Hedged queries and partial answers | An answer has each slice once, and all from the step that it names | `slow_holders.py` |
| Sorted steps in memory | They are only a cache. A named step stays for 30 s through restarts, with any `--sorted-steps` | `slow_holders.py`, with little memory |
| `submit --share` | The run advances at once, and all five promises hold for it | `side_by_side.py` |
| Replays beside the run | They give the original bits, outlast faults, and do not stop the run | `side_by_side.py` |
| Copies of snapshots | Snapshots stay whole while a lab is away, and are written again if every copy of a file is lost | `slow_holders.py`, and a trial by hand |
| `export` | It goes on through another server | A trial by hand |
| Energy and the sky | They are right, and have the same bits from every server | `full_campaign.py --extra` and `slow_holders.py` |

Two campaigns in `tests/faults` are new, since the old ones seldom reach these cases. `side_by_side.py` lets each fault strike while two runs and a replay advance.
`slow_holders.py` has 550,000 particles on five servers, so that steps are sorted and real hedges occur. It slows servers to as little as 5%, and pauses them for under a second.

## The campaigns

No campaign found a wrong answer, a loss or a crash, but [one check of copies failed](#the-failed-check). Between them, servers and labs were killed, paused and cut off, lost their power, and came back on old and empty disks.

| Commit | Campaign | Seed | Extent | Result |
|---|---|---|---|---|
| 6f0f7aca | `full_campaign.py --extra one` | 8201 | 9 faults, 6,885 requests | Nothing broken |
| 6f0f7aca | `slow_holders.py`, `--memory 220MB` | 8202 | 10 faults, 579 answers, 165 hedged walks | No wrong answer. It exited with 1, since its own questions about the sky were malformed and rightly got a 400 |
| A working build from just before f71a7049 | `side_by_side.py` | 8204 | 7 faults | Nothing broken. A first try stopped before any fault: the script waited for the deletion of a step that its own clients kept pinned |
| f71a7049 | `side_by_side.py` | 8207 | 10 faults, with the loss of both holders and a removal | Nothing broken |
| f71a7049 | `slow_holders.py`, `--memory 400MB --sorted-steps memory` | 8208 | 10 faults, 639 answers, 208 hedged walks | Nothing broken |
| f71a7049 | `full_campaign.py --patient --crowd --disk 100MB one` | 8210 | 9 faults, 4,651 requests | Nothing broken |
| f71a7049 | The simulator | 810001 to 810200 | | All passed |
| 3d496cea | `full_campaign.py --extra one --hole-substeps 6` | 8211 | 7 faults, 6,964 requests | Nothing broken |
| 3d496cea | `slow_holders.py`, `--memory 220MB --disk 400MB` | 8212 | 10 faults, 301 answers, 86 hedged walks | Nothing broken |
| 3d496cea | `side_by_side.py` | 8213 | 6 faults | Nothing broken |
| 3d496cea | `full_campaign.py --extra several` | 8216 | 6 faults, 15,119 requests | Nothing broken. It exited with 1, since no client happened to ask for a branch's earlier steps after its parent had gone. Seed 8213 did check that |
| 3d496cea | The simulator | 810201 to 810500 | | All passed |
| 3d496cea | `slow_holders.py`, `--sorted-steps none` | 8217 | 10 faults, 601 answers, 112 hedged walks | Nothing broken |
| 7d456b0d | `departures.py` | 8218 | 9 departures, 4,910 requests | **P70 failed once in four checks** |
| 7d456b0d | `side_by_side.py` | 8219 | 5 faults, with a removal | Nothing broken |
| 7d456b0d | The simulator | 810501 to 810750 | | All passed |

Just before each of the 28 faults of `side_by_side.py`, the pool said that the second run advanced and that the replay computed. Every such run and replay ended with the bits of `evolve`.
With seed 8207, the campaign needed 150 s to go on after the loss of both holders, while dozens of steps were restored. That is [a known issue](../bugs/open/many-lost-steps-come-back-slowly.md).

## The failed check

In the last round of seed 8218, the leader s5 left and s3 was removed, while s5 was killed twice and its successor was paused. Step 1517 was pinned 11 s before the removal was confirmed.
The campaign then froze the six other servers, and exported that step from their folders with each left out in turn. One of those exports failed. The campaign kept neither its message nor the copied folders.

The seed was not run again. [A later study of the record](a-copy-that-was-not-missing.md) shows that no copy was missing, but not why the export failed.
A time limit ended the campaign's process after it had printed all of its verdicts.

## Trials by hand

- **Exports** (6f0f7aca). Five exports of 1.5 million particles each had a server killed or paused under them, three times their own. All had the right digest. A paused front server cost 10 s.
- **Snapshots** (6f0f7aca and f71a7049). Both servers with a file were killed and emptied. The listing called the snapshots incomplete, and they were written again with the right digests.
  In the first trial, six of the ten new files had no copy yet when they were listed, with `pending` false. The code copies a mended snapshot at its next look for losses, and not at once as the guide says. In the second trial all had their copies.
- **A replay on servers with little memory** (3d496cea) gave the right bits, although the leader was killed during it. The trial did not establish that it had borrowed the run's memory.
- **`bound`** (6f0f7aca). There were 45 random pairs of Plummer spheres, with mass ratios of 0.08 to 0.85 and unequal particles. The 15 intruders and the 15 orbiting pairs gave the expected mass within 1%, and the 15 passing pairs within 4%.
  For one orbiting pair the `centre` lay in the empty space between the two. That follows from its definition, but may surprise.
- **The example alerts** (6f0f7aca). A real Prometheus scraped two of five servers. `MajorityAtRisk`, `NoLeader`, `ServerCutOff` and `PoolUnreachable` fired on time, and the first three ended within 10 s of the repair.
  None fired wrongly. `RunStalled` does not fire while the majority is away, but `NoLeader` does. The other alerts were not provoked.
- **The page** (f71a7049). Its pace was within 2% of the one measured from `run --json`. Its step, energy error and counts were right with a second run, a dead server, a pause and no majority.
- **Forces** (3d496cea). On a torus, a tube, two sheets, 400 clumps and a cube of very unequal masses, each of 220,000 particles, the worst median error was 7.8e-4 and the worst 99th percentile 4.0e-3. The limits are 1e-3 and 5e-3. Each figure is from 400 particles.

## Not checked

Pools of over seven real servers, the rare faults, and code that is newer than 7d456b0d.
The records show that walks were hedged, but not which queries were.
