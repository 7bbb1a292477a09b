# A step that a status shows can be gone within seconds (open)

**Found by.** An independent review of 951aeee.

**How it showed.** On small disks, 8 of 12 steps that a status or a history had shown answered 410 five seconds later.

**The cause.** If the last 45 s of a run do not fit on the disks, a step stays for one second. A status still shows the newest step, and only leaves out its header.

**Why it is open.** No threshold can mend it, since those steps really do not fit. Three ways remain, and each has a price.

- A status could show only steps that are pinned. That was built once and taken back: every monitor measures progress by that field, and it then lagged by up to 45 s.
- The run could slow down until its last 45 s fit. Anyone who polls the status would then slow the run, which readers must never do.
- A query could start a replay of such a step, and get a 503 meanwhile. That takes the pool from the run for up to 15 s, and the step may not be back within its 30 s. This one has not been tried.

Under a `--disk` of less than 5 GB, etcd now [takes less room](bug-folder-outgrows-its-limit.md), so fewer runs are affected.

**The test.** `test_a_step_that_a_status_shows_stays_on_small_disks` in `tests/known_issues/test_small_disks.py`, which is expected to fail.
