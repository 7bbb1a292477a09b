# A valid cutout got a final 413 while others were downloading

**Found by.** An independent tester of the clients.

**How it showed.** On a server with `--disk 300MB`, a cutout of 600,000 particles worked. While three other tokens were downloading, it got
413, and Python raised `BadRequest` instead of trying again.

**Cause.** The server compared the answer with the room that it had at that moment, without the room that the other answers would give back.

**Fix.** An answer that would fit once those have ended gets 503. One that this server could not give even alone still gets 413.

**Test.** `LargeAnswerTest.RoomThatAnotherAnswerHoldsIsNoFaultOfTheRequest`. It was seen to fail without the fix.
