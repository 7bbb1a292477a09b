# The end of one pinned block could cost another its step

**Found by.** An independent tester of [the release at the end of a block](pinned-blocks-use-up-the-pins.md), which caused it.

**How it showed.** Two `with step.pin()` blocks with one token held the same step, and one ended. Another researcher then took all the room
for pins. The remaining block's renewal was refused, and its step answered 410.

**Cause.** The release gave the pin's room away at once, so the next renewal counted as a new pin.

**Fix.** A pin that is released with `if_ending` keeps its room until it would have ended, and a request for it in that time is a renewal. A
replayed step is an exception, since a script on small disks could otherwise read only a few of them a minute.
[A later fix](inner-block-costs-a-replayed-pin.md) covers those.

**Test.** `RetentionPolicyTest.APinThatGivesUpItsPlaceKeepsItsRoomUntilItEnds`, and the tester's own case, which fails without the fix.

**Cost.** On small disks, a loop that pins recent steps holds their room for up to 84 s.
