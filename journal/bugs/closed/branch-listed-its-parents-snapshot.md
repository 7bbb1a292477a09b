# A branch listed its parent's file as the snapshot of its first step

**Found by.** Two independent testers (models).

**How it showed.** A branch added an external potential, and had a period that did not divide its first step. It listed the parent's files for that step. Their particles differed from the branch's by rounding,
and they had the parent's physics, so `--ic` went on from them without the potential.

**The cause.** The snapshots had a rule of their own for who has the parting step. It fell back on the parent, while every other route gives that step to the branch.

**The fix.** Snapshots go by `run_with_step` too. A branch writes its first snapshot if its period divides that step, and otherwise lists none. Four special cases for the parting step have gone.

**What was weighed.** Listing the parent's files only for a branch with equal physics would have kept the second rule, and given it one more case.
Having each branch write its first step, whatever its period, would have made a suite of a thousand branches write a thousand copies that nobody asked for.

**The test.** `test_a_branch_lists_no_snapshot_of_its_first_step_but_its_own` in `tests/cluster/test_owed_snapshots.py`.

**The cost.** Only the parent lists that snapshot now. Once the parent is deleted, its files stay and are copied, but are not written again.
