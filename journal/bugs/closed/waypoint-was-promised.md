# A step that a server had promised went 5 s early on full disks

**Found by.** The simulator, with seed 8200932: "step 5 of simulated is let go 5.0 s before its promised time ends".

**How it showed.** All disks filled. A step that a server took to be safe for some more seconds became owed at once, so that its reader got a 503 until it had been recomputed.

**The cause.** The step was a waypoint, which is one of the few recent steps that stay on small disks. Its hold has a time of expiry, and servers relied on that as on any other.
But the leader gives waypoints up at once when it needs their room, as it must.

**The fix.** `PoolView::available_for` does not count a waypoint. A query about such a step asks for a brief pin, as it does for the steps beside it.
Keeping a waypoint until it expires would have made the run wait for room instead.

**The cost.** One command for the first query about a waypoint.

**The tests.** `WaypointTest.NoServerPromisesThatOneWillStay`, and the situation `waypoints-give-way`, which catches the planted bug `waypoints-promised`.
