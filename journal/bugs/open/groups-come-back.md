# A group that has merged or dissolved can come back (open)

**Found by.** Independent testers (models). [Four causes](../closed/merged-groups-come-back.md) were mended before.

**How it shows.** P280 says that a group keeps its ID until it dissolves or merges. But one can be among `absent_ids` in one step, and be listed again in the next, with its old ID.
That happened in 5 of 24 seeds of three spheres, and in 2 of 16 mergers of two. Four of the seven had merged, and three were unbound for one step, with counts such as 327, 0 and 231.

**The cause.** A catalogue depends on its own step and the step `since` alone. Both verdicts are limits on figures that rise and fall while a remnant nears its end.

**What was tried,** on the four seeds that had merged and two others:

| Two systems have merged only if | Result |
|---|---|
| The core of what is still bound also orbits within the host's | Three came back, several times each, and one of them had not done so before |
| The lighter has no embedded nucleus | At least two came back. The others are then listed until they have worn down to a few dozen particles, and a galaxy with a star cluster would never merge |
| Nothing of the lighter is bound | At least two came back, one of them over ten steps after its merger |

**Why two steps cannot be enough.** The dynamics is reversible, so for each state in which a verdict has just changed, there is one in which it changes back. Only a memory of the steps between can make it final.
A pool keeps few of those, so the answer would depend on which it still has. Replaying them all would make one catalogue cost as much as the run.

**The tests** are the first two of `tests/known_issues/test_verdicts_from_one_step.py`.
