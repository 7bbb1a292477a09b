# Takes and leases are built, and held back

Two redesigns exist as ancestors of this tree, together at c9d7b069, and none of their code is in it. Each has its own entries there.

| Design | What it does | Its entries at c9d7b069 |
|---|---|---|
| Takes | A clean exit or a worker's failure is mended inside the epoch. A pool also goes on after a power cut although a few members never return | `journal/takes.md`, `journal/a-few-never-return.md` |
| Claims and leases | A run has one stored claim, and readers have one table of leases | `journal/claims-and-leases.md` |

## Why

They first met all the tests together at 307e7068, and failed these.

| Design | Failure | State at c9d7b069 |
|---|---|---|
| Takes | The unit test of a released server that is still in a tree | Mended |
| Takes | Seed 1922: a late report of fills ended the epoch | Mended |
| Takes | `test_a_huge_revision_does_not_hide_the_leaders_own`: `resume` finds the server out of touch with the pool | Mended |
| Leases | Four unit tests of replays | Mended |
| Leases | The run waits for room while a step stays for a reader, in the seeds 546, 690, 718, 1035, 1050, 1238 and 1718, and in three seeds with files or small disks | Open |
| Leases | Seed 1947: a step is let go 1.2 s before its promised time | Open |

The last two break the design's own invariants. The fault campaigns on real processes passed with both designs.
Takes alone might pass, but they change the consensus, and have not had a whole run of the tests by themselves.

## What we got wrong

Both designs changed the wire's messages, so each build took up to seven minutes on a crowded machine. Their authors ran the long simulations last, and those found the faults that matter.

## A second try of takes

Takes alone were brought up to date at 860a4e23, and survivors there keep the forces that they have finished (`journal/keeping-finished-work.md` at that commit). They are held back again, since they had no whole run of the tests in time.

These figures are from simulated days of 28 servers, with one seed and a fault every 10 s. Nothing was timed on real processes.

| | Takes alone | With kept work |
|---|---|---|
| From a take to the end of the repeated step, beside a calm step of 1.03 s | 1.65 s | 0.9 s |
| Steps in 200 s, of about 194 in a calm day | 114, or 59% | 122, or 63%. The target of 85% is **missed** |

That target allows 1.5 s for a fault. Detection takes 0.9 s on average, and the absent servers' share of the work 0.7 s. Heirs also take whole slices, so one absent server of 28 made steps 16% longer where its share is 4%.

The simulator found two more faults, which are mended there. A paused server kept another forecast of a repeated step than the rest did. And a member was dropped for the guests that had vanished beneath it, which raised the suspicion timeout to its limit.

| Tests | State |
|---|---|
| The simulator's, with the 2,000 seeds of storms | All passed but `a-thousand-guests`, which passes with the mend for guests. The others ran before that mend, and before the lean walk and the outlines of cells were merged |
| The campaigns `crashes` and `pauses` on real processes, and the vanishing guests | Passed, at the same earlier state |
| The other system tests, the model, the planted bugs and new seeds | Not run |
| 860a4e23 itself | **Not built** |

Not done: taking over from a very slow server, the pace with guests or with a fault every 3 s, and a comparison of calm steps with and without takes.

## A third try: no test fails, and no day gains

Takes were merged again at d0d0be09, and this time both tested and timed. They stay out, because they add 1,400 lines to the product, many of them in the consensus, and days on real processes show no gain.

| Tests, on a crowded machine | State at d0d0be09 |
|---|---|
| All 150 of the simulator, with the 2,000 seeds of storms | Passed |
| The model's 17 searches and 21 planted bugs, and the 24 modules' tests | Passed |
| The 1,254 ordinary tests in `tests/cluster`, `tests/faults` and `tests/known_issues` | None failed |
| Their 65 `roomy` and `heavy` tests, which include the fault campaigns | 40 passed. The rest had not ended when the machine was needed |
| The other system tests, the simulator's planted bugs, new seeds and the sanitizers | **Not run** |
| A cold start without one member, during a change from four members to five | Spin found no violation in 19 million states, and then ran out of memory. **Not exhaustive** |

### On real processes

We alternated 32c629ae and d0d0be09 on a quiet machine with 32 cores. The digests agreed with `evolve`, and the answers to queries were not checked.

    bench/working_day.py local --servers 24 --particles 1000000 --wander --seconds 120 --seed SEED --fault-every 10 --evolve-seconds 10

Each cell has the figure without takes, and then that with them.

| Seed | Steps an hour | Median step | Longest gap | Takes and new epochs |
|---|---|---|---|---|
| 81101 | 1,110 and 1,350 | 2.46 and 2.20 s | 12.1 and 7.9 s | 0 + 11, and 9 + 3 |
| 81102 | 1,110 and **1,080** | 2.34 and 2.23 s | 15.5 and 13.6 s | 0 + 7, and 2 + 5 |
| 81103 | 1,530 and **1,290** | 2.02 and 2.43 s | 7.0 and 8.3 s | 0 + 4, and 3 + 2 |

The means are 1,250 and 1,240. The pairs differ by far more than the 6% that the simulator predicts, so three of them can neither show that gain nor rule it out.
Of the 24 incidents in the days with takes, ten still needed a new epoch. Three were for a very slow server, and in two no heir was left for a slice.
We do not know why the third pair's median step was longer with takes. Its two days also had different leaders.

On 80 machines that were overloaded by queries, 20 steps with one take lasted 4 to 55 s, with a median of 15 s. For 13 steps with one new epoch it was 8 to 33 s, and 21 s. Those had other causes, so this is no fair comparison.
In three stalls of 35 to 50 s that we examined, starved servers were computing for most of the time, such as one that was busy for 37 s with 9.5 s of CPU time. We found no take that waited for nothing.

### In the simulator

    driftwell_day --servers 24 --guests 4 --even-speeds --no-queries --slowdown 0 --force-cost 4 --day 200 --fault-every 10

A calm day has 194 steps without takes, and 194 or 195 with them. Each cell has the steps of the seeds 1 and 2.

| Hardship | Without takes | With takes | Target |
|---|---|---|---|
| A fault every 10 s | 114 and 123, or 61% | 122 and 129, or 65% | 85%: **missed** |
| A fault every 3 s | 33 and 52, or 22% | 50 and 55, or 27% | 55%: **missed** |
| A guest leaves and another joins every 30 s | 172 and 178, or 90% | 172 and 176, or 90% | 95%: **missed**, but [see here](loans-of-guests.md) |

### What stands in the way

**We guessed wrongly that the end of the epoch is what a fault costs.** With a fault every 10 s, each costs 3.9 s without takes and 3.5 s with them. The rest is common to both designs.

- Detection takes 1.35 s for a pause or a power cut.
- The repeated step must drift and build its trees again, and the heirs have more to walk.
- The median step between the faults takes 1.35 to 1.42 s in both, where a calm one takes 1.03 s. Servers are absent, and their backups take whole slices, each an eighth of a share. That is over half of the loss, and only finer slices or more backups would lessen it.
- With a fault every 3 s, both holders of a slice are at times away together, and the longest gaps were 16 to 25 s in both designs.

Takes would still spare the epoch that a guest's exit ends when steps are long, and the side runs that each failure interrupts. A pool would also go on after a power cut without its last few members. This release has none of that.

### Epochs for very slow servers are no false alarms

In four days on 80 virtual machines, 3 and 2 epochs of release 0.7 ended because a server "turned very slow", and 6 and 0 of 32c629ae. No such fault was planned for those servers.
We read the logs of the six. Each server was about 4 to 7 s into a step that usually took 2 to 3 s, and then measured 9 to 31% of a core, which was a third of its allotted share or less. Most stayed slow for several steps, or had been so in the step before.
So the rule saw what was there, which was probably a crowded host. We left it as it is, and did not try a take for such a server.

## How to go on

Git takes those commits for merged, so a merge brings nothing. For takes, use this, and then run all tests:

    git diff --binary 5968685b bdae1619 | git apply -3

The simulated day's options are in this tree already, so keep the patch's side where `tests/sim` conflicts. The guides' text on takes is at 860a4e23.

For claims and leases, apply their part of the difference from this entry's first commit to c9d7b069, and keep this tree's later changes.
