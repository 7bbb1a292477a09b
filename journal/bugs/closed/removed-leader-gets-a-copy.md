# The removal of a leader begins again if its successor gives it a copy

**Found by.** The simulator, with seed 89650. Commit e808f7b, before the last two changes to departures, fails with the same fingerprint. Version 0.4.0 passes this seed, but its run takes another course. It has the same rules for repair and for the wait, and whether another seed shows the bug there was not tried.

**How it shows.** The leader s0 is being removed, and is still a member 150 s after all faults have healed. The run goes on meanwhile. With the simulator's limit raised for this diagnosis alone, the removal ends by itself 6 s later, and the seed passes. So the removal is late by about 105 s, and the operator need only wait, and repeat the command if it times out.

**The cause.** By the trace, s0 hands over at 60.8 s. Its successor begins an inventory just before the repeated order for the removal is sent to it, and then tells s0 to fetch slices of step 88, the newest.
`Leader::is_leaving` kept new slices away from a leader that has just handed over, but `StorageManager::plan` had no such rule for copies.
A server is not removed while it stores a recent step, so s0 must wait for step 88 to expire. Before it does, a replay takes a turn, and the recent steps 68 to 184 get a new term. The removal ends at 166.5 s.

**The fix.** [The order is committed](../../decisions/committed-departures.md), so the successor knows it before its first plan and its first inventory.

**The test.** `driftwell_sim --staged removed-leader-at-rest`. The seed itself proves nothing any more, since every seed takes another course after such a change.
