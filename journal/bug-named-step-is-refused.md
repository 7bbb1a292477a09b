# A step that an answer has just named can be refused with a 429 (open)

**Found by.** An independent review of 951aeee.

**How it showed.** On small disks, one client went on asking about every step that `latest` had given it. Two seconds after an answer had named one of them, that step was refused.

**The cause.** Every answer names its step, and so promises it for 30 s more. If the pin for that is refused, the query fails, although the earlier promise has not run out.

**Why it is open.** A client can keep any step for ever by asking again, and `latest` gives it a new one every 12 s. So no disk is large enough, and something must be refused.
To answer without the header, or with a shorter promise, would only break another promise. The one design that keeps all of them always renews a pin, and refuses to name a new
step, even as `latest`, to a token that has used up its room. Every server would have to know each token's share, and the room would have to be planned against the kept steps of the whole run.
It has not been built.

**The test.** `test_a_step_that_an_answer_names_stays_for_a_token_that_has_used_its_room` in `tests/known_issues/test_small_disks.py`, which is expected to fail.
