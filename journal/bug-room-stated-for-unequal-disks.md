# `submit` overstates the room for kept steps on unequal disks (open)

**Found by.** An independent tester of the fixes to room on disks.

**How it shows.** Three disks had 20 MB and two had 400 MB. `submit` stated room for 109 kept steps, but thinning began at 36 to 39, with an alert, while the large disks were at most 16% full. Version 0.2.0 does the same.

No fix has been tried, the cause is not confirmed, and there is no test yet.
