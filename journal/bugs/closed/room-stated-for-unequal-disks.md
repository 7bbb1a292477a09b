# `submit` overstated the room for kept steps on unequal disks

**Found by.** An independent tester of the fixes to room on disks.

**How it showed.** Three disks had 20 MB and two had 400 MB. `submit` stated room for 109 kept steps, but thinning began at 36 to 39, with an alert, while the large disks were at most 16% full. Version 0.2.0 does the same.

**The cause.** `submit` added up all disks. But they fill at about the same pace, and kept steps stopped growing once a third of the servers were 75% full, however empty the others were. For the same reason no owed step was recomputed from then on.

**The fix.** Both decisions now go by the room that the whole pool has left, as long as the run can do without the crowded servers. That means that the others have its memory, a machine for each copy, and a second lab.
Where it cannot, the old rule holds, and `submit` counts the large disks only up to the size of the smallest that the run needs.

**The tests.** `test_as_many_steps_are_kept_on_unequal_disks_as_submit_has_said`, which was seen to fail without the fix, `DiskPlannerTest.TheRoomOnLargeDisksCountsOnlyIfTheRunCanDoWithoutTheSmallOnes` and `CanDoWithout`.

An independent tester then found two faults in the fix. SIGTERM of a large server thinned kept steps at once, since it no longer counted as a place for steps and did not count as absent either. It now counts until it has gone.
And `submit` still counted the large disks in full if the small ones that the run needed were a third or fewer. `test_a_server_that_leaves_beside_full_disks_neither_stops_the_run_nor_costs_a_kept_step`
and `test_submit_counts_on_no_more_room_than_a_disk_that_the_run_needs_has` show them, and were seen to fail without the fixes. Where the run needs small disks, the stated number can now be a fifth of what is kept.

**What it cost.** The small disks now fill to 85%, and their servers then get no more work, so the run is slower from there on. An alert names them. `--keep-bytes` keeps them working.
As before, pins are refused while over a third of the servers are that full.
