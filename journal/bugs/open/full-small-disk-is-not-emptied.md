# A small disk that is full already is not emptied (open)

**Found by.** The author of [the plan for small disks](../closed/small-disks-stay-full.md) (a model).

**How it shows.** Kept steps stay on a disk that is full, as after a lower `--disk`, while other disks have room. If the pool then loses one of its two large machines, the run waits, and each wait drops kept steps.

**What was tried.** Moving kept steps cost 13% of the pace (36389888), and was undone. A further attempt (f70c84fd) moves them only off a disk that is over 75% full, and only to one that is below 60%.
It is held back, since its cost in pace is not measured. It also cannot empty a disk that is too full to compact its logs.

**The test.** None shows it reliably yet. That of f70c84fd failed once on the older program. But on a crowded machine and without the change, its disk twice left the list of full ones, so its first part does not prove the change.
