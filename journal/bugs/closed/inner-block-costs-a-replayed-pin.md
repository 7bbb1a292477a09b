# The end of one pinned block could cost another its replayed step

**Found by.** An independent review of [the same fix for stored steps](inner-block-costs-the-pin.md).

**How it showed.** Two blocks of one token pinned a replayed step, and one ended. If others then took all the room for pins, the remaining block's renewal was refused.

**Cause.** A replayed step gave up its room at every release, so that a script on small disks can read one such step after another.

**Fix.** A pin counts the requests for it. If there was only one beside the request that began the replay, no other block can hold it, and its room is free at once. Otherwise it keeps the room until it would have ended.

**Test.** `ReplayListTest.AReplayedStepKeepsItsRoomAfterAReleaseOnlyIfAnotherProgramMayRenewThePin`.

**Cost.** Holds have a new field. A block that lasts long enough to renew its pin keeps the room of its step for up to 84 s after its end.
