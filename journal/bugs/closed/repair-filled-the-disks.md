# Repair filled the disks, so one crash stopped the run

**Found by.** An independent tester of storage (a model).

**How it showed.** Three equal disks were about 65% full. After one server was killed, repair took the others to 95%, and the run stood still.

**The cause.** The plan asked only whether a disk was under 75% at that moment, and never added up what it ordered. A server that got no new orders worked through its old list.

**The fix.** The plan counts every ordered copy against its target, moves of visited steps included. It stops at 75%, and orders no slice that would pass 85%. Awaited steps and higher ranks get the room first. A crowded server is sent an empty list. The receiver has no limit of its own, since two measures could disagree and keep a removal waiting.

**The test.** `TheOrdersTogetherDoNotTakeADiskFarPastCrowded` and `NoCopyIsOrderedThatWouldFillADisk` in `src/cluster/repair/repair_plan_test.cpp`.

**The cost.** Steps that find no room stay short of copies, and the status says so.

**What is left.** The first step of a branch is still stored wherever its source lies, on the room that `submit` has counted. A reviewer also noted that small appends pass the disk's own check of `--disk`. The store checks every batch against its limit first, so that was left alone.
