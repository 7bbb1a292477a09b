# Pins far below their limit nearly stopped the run

**Found by.** An independent tester of the limits (a model), in two of two pools.

**How it showed.** Two hundred tokens pinned different kept steps of a finished run. Another run made 7.3 steps a second before, and 1.6 at 3,200 pins, where 6,400 are allowed. The leader's loop took 96% of a core, and leaders were voted out.

**Cause.** Several places scanned all pins for each pin or step: the count of room before every append (`PoolRoom::stays_anyway`), the stores' rule for what stays (`Retention::holds`), the search for a replay's start (`find_sources`), the end of visits (`expire_holds`), and the review of lost steps.

**Fix.** The count of room looks at each run once, and the stores keep pinned steps in a set. The search no longer asks whether a step is held that it has taken from a hold. The last two index the holds by step first.
A profile of the leader with 6,400 pins then showed only the copying and encoding of the list, at each review. So the rest between reviews, which grew with the runs, now grows with the holds too.

| Millions of instructions | 1,500 pins, before | After | 6,000 pins, before | After |
|---|---|---|---|---|
| A review of the holds | 336 | 1.9 | 5,174 | 7.3 |
| One more pin | 337 | 3.3 | 5,179 | 14.0 |
| Finding a replay's start | 108 | 2.3 | 1,501 | 9.4 |
| A review while readers visit a third as many steps | 10 | 2.7 | 131 | 10.7 |
| A review of losses, with every pinned step lost | 178 | 16 | 2,521 | 66 |
| A store's look at each step | 4.2 | 1.2 | 64 | 4.9 |

In the rows on visits and losses, "before" already has the other mends.
The tester's script now gets all of its 4,000 pins confirmed, with no election, and the leader's loop takes 14% of a core. That was before the longer rest.
With it, and with 6,379 pins, the loop took 6%, and the run made 3.9 steps a second against 4.4 before the pins. The machine was crowded in both trials.

**What remains.** Each new pin still copies the whole list, and sends it to every server. While 50 clients took those pins at once, 21 requests got a 503 and the lead changed five times. We did not find out whether the crowding or this cost caused that.
`note_steps_that_are_back` still scans the holds for each step that a recovered run keeps again.

**Cost.** With over 2,250 holds, a step may stay up to half a second longer than it would have.

**Test.** `tests/counts/pin_counts.py`, in which six of the seven chores grew 13 to 15 times before the fix.
