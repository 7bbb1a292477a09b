# Servers that were away for seconds cost kept steps

**Found by.** The campaign with seed 213 and `--disk 100MB`.

**How it showed.** A lab was left out for 8 s, and three kept steps were thinned out, although the run had 214 and room for about 360.

**The cause.** The leader judged the disks by the servers that took part at that moment. Two full disks among four made the pool count as crowded, and each new kept step then pushed out an old one.
In the same way, the room was underestimated while the largest disks were away, or while another program filled a disk for a moment.

**The fix.** Kept steps are judged by the best state that the disks have had in the last 90 to 180 s, which outlasts a restart and every step that is held for readers.
A new leader assumes the best until it knows better. If the run really has to wait for room, kept steps go after 90 s, as before.

**The tests.** `KeptStepsAndAbsentServersTest` in `src/cluster/leader/storage_policy_test.cpp`.

**What it cost.** The kept steps go on growing for up to three minutes on disks that are really crowded, and for as long again after each change of leader. Those steps are not given up later unless the run has to wait for room.
