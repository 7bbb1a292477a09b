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

## How to go on

Git takes those commits for merged, so a merge brings nothing. For takes, use this, and then run all tests:

    git diff --binary d160e55e 860a4e23 | git apply -3

For claims and leases, apply their part of the difference from this entry's first commit to c9d7b069, and keep this tree's later changes.
