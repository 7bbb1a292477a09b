# Takes and leases were built, and held back

Two redesigns exist as ancestors of this tree, together at c9d7b069. [Takes](takes.md) have since been brought back. None of the code of claims and leases is in this tree.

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

## How to go on

Git takes those commits for merged, so a merge brings nothing. Apply the difference from this entry's first commit to c9d7b069, or to a later commit of the same line, and keep this tree's later changes.
