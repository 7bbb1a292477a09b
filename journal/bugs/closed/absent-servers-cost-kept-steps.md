# Servers that were away for seconds cost kept steps

**Found by.** The campaign with seed 213 and `--disk 100MB`.

**How it showed.** A lab was left out for 8 s, and three kept steps were thinned out, although the run had 214 and room for about 360.

**The cause.** The leader judged the disks by the servers that took part at that moment. Two full disks among four made the pool count as crowded, and each new kept step then pushed out an old one.
In the same way, the room was underestimated while the largest disks were away.

**The fix.** With each kept step, the list of holds notes how many had room, and by how many servers that was judged. While there are fewer servers, that number still counts for 90 s, under any leader.
If the run really has to wait for room, kept steps go after 90 s, as before.

A first fix judged the disks by their best state of the last minutes, and had a new leader assume the best. An independent tester then killed the leader of a fast run whose kept steps were at their limit.
They grew by half, and the run stood still for two minutes. The present rule never allows more steps than once had room.

**The tests.** `KeptStepsAndAbsentServersTest` in `src/cluster/leader/storage_policy_test.cpp`.

**What it cost.** While servers are away, kept steps can fill the other disks for 90 s, and the run may then have to wait for room. A hold has a new field.

## The same campaign, once more

In one later run of that campaign, kept steps were thinned again, with about 215 of them. A majority had just been killed and restarted, and two of the seven disks were nearly full.
The pool's own figures of that moment were not kept, and the case did not come again. The campaign's log and the sizes of its folders in another run point to two causes, and a unit test shows each.

- Disks that the campaign has emptied stay far emptier than the others, by about 40 MB against 70 MB. A third of the servers being crowded counted as a lack of room. Now [the room of the whole pool counts](room-stated-for-unequal-disks.md).
- The 90 s ran from the moment that any server was away, and the campaign has one or another away for minutes. So they could run out during the few seconds in which only four were present. They now run only while those that are present lack room.

**The tests.** `KeptStepsAndAbsentServersTest.FullDisksCostNoKeptStepWhileTheOthersHaveRoom` and `AbsencesThatFollowEachOtherCountOnlyWhileRoomIsLacking`. Both were seen to fail without the fix.
The campaign then passed once, with no step thinned. That says little, since it had also passed before.

**What it cost.** If a large disk stays away and is not removed, kept steps can exceed the room of the others for 90 s, whenever they reach it.
