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

**What is still open.** In one later run of that campaign, kept steps were thinned again, with about 215 of them. A majority had just been killed and restarted, and the run had waited for room because two of the seven disks were nearly full.
Whether that room was really needed, or was taken by readers' steps, is not known. Only the campaign shows it. `tests/known_issues/test_many_lost_steps.py` runs that with `DRIFTWELL_LONG_TESTS=1`, and is expected to fail.
