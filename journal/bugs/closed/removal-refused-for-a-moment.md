# `remove` was refused while room was lacking for a moment

**Found by.** The test suite, once. An independent review then found that only the test had been changed.

**How it showed.** One of five servers died beside a run that was 97% of the largest allowed. `remove` ended with status 2, since there was "no room for more copies of step 0". A second later there was room.

**Cause.** A disk over 75% gets no copies, and the leader refused at the first inventory that found no disk for one. But logs grow and are compacted all the time. In 14 trials of that case, three or all of the four disks were
over 75% in about one report of twenty, each time for under a second. The refusal itself could be staged only with files that crowd the disks.

**Fix.** A removal that lacks only room waits for it, for the 90 s that a run waits before it gives up a kept step. Each copy that is ordered starts that time anew. `--force` and `leave` do not wait.

**Tests.** `test_a_removal_waits_for_room_that_is_lacking_for_a_while`, which fails with release 0.4.0. `test_a_shown_step_comes_back_beside_a_large_run_after_a_server_is_lost` again allows no refusal.

**Cost.** Where there really is no room, the refusal comes after 90 s.
