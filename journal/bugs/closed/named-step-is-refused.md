# A step that an answer had just named could be refused with a 429


**Found by.** An independent review of 951aeee.

**How it showed.** On small disks, one client went on asking about every step that `latest` had given it. Two seconds after an answer had named one of them, that step was refused.

**The cause.** Every answer names its step, and so promises it for 30 s more. If the pin for that was refused, the query failed, although the earlier promise had not run out.

**The options.** A client can keep any step for ever by asking again, and `latest` gives it a new one every 12 s, so no disk is large enough. To answer without the header would break another promise.
To renew every pin and refuse new steps instead would let a few tokens stop `latest` for everybody.

**The fix.** Where there is no room for the pin, the step becomes [owed](shown-step-is-gone.md) for the same time. It is answered from the disks while it is there, and recomputed afterwards.
Only a query for `newest`, which nobody was promised, is still refused for lack of room.

**The tests.** `test_a_step_that_an_answer_names_stays_for_a_token_that_has_used_its_room` and `RetentionPolicyTest.AStepThatWasNamedIsNeverRefusedAndTakesNoRoomThatIsNotThere`.

**What it cost.** Visitors beyond the room of the disks now wait for replays, which take up to a third of the pool's time. Before, they were refused at once. This was not measured on a large pool.
